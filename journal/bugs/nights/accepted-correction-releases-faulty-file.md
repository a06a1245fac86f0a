# The acceptance of a correction released the faulty file

- **Found by:** an independent tester (a model): `accepted_correction_frees_faulty_file`, `accepted_correction_publishes_faulty_night`.
- **Showed:** After that acceptance, a revert of the correction was published, and a new model published the faulty night. Release 0.6.0 held both.
- **Cause:** An acceptance ended the hold for every snapshot. The model of the random histories had the same rule.
- **Fix:** The hold saves the accepted snapshot's sequence, and its trace releases only the blocks that this snapshot has.
- **Cost:** Such a hold stays open, so a new leader reads its commits once. If an accepted rewrite is reverted, the earlier files need another acceptance.
- **Test:** `tests/coordinator/models/test_hold_histories.py`, whose rows are now distinct for each block, and `tests/end_to_end/nights/test_held_deliveries.py`.

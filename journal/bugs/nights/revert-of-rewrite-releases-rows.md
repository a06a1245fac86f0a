# The revert of a held rewrite released the faulty rows that it had copied

- **Found by:** an independent tester (a model): `revert_of_rewrite_frees_faulty_rows`.
- **Showed:** A faulty night had no run. The next one rewrote its file, was held and was reverted. A later night published the faulty rows.
- **Cause:** The faulty night had no figures of its own, which counted as no effect.
- **Fix:** A delivery that no run has judged is held with each delivery that breaks a limit and has replaced its files.
- **Cost:** One acceptance if that delivery was correct.
- **Test:** `tests/coordinator/models/test_hold_histories.py` and `tests/end_to_end/nights/test_held_deliveries.py`.

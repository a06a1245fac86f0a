# A removal behind a held night was judged by whether it added a file

- **Found by:** an independent tester (a model): `removal_behind_hold_is_diluted`, `correct_removal_behind_fault_stays_held`.
- **Showed:** A night that added one file and wrongly dropped another got no hold, and was published after a large night. Release 0.6.0 held it. A correct removal of 100 rows stayed held.
- **Cause:** Only deliveries without additions counted as removals, and each of those was held.
- **Fix:** A delivery with removals is held, with those removals, if the new blocks do not explain the mean rate.
- **Cost:** A correct restatement behind a faulty night is held if that estimate is off by half of the limit.
- **Test:** The histories with measured limits in `tests/coordinator/models/test_hold_histories.py`, and `tests/end_to_end/nights/test_held_deliveries.py`.

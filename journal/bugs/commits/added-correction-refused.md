# A backlog refused the correction that adds a missing file

- **Found by:** an independent tester (a model): `backlog_refuses_added_correction`. It was a regression from 0.6.0.
- **Showed:** `unexpected_row_count`, with a remedy that a finished delivery cannot follow.
- **Cause:** Only a successor that replaced a file excused a wrong count.
- **Fix:** A successor that states the same count and reaches it excuses it too.
- **Cost:** None.
- **Test:** `tests/datasets/scenarios/deliveries.txt`.

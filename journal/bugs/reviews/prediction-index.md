# `predict` lost the index of a dictionary of series

- **Found by:** an independent tester (a model), on clients, as a lead.
- **Symptom:** Assigning `fit.predict({**frame, "exposure": 1})` to a column misaligned prices.
- **Cause:** Only a data frame's index was kept.
- **Fix:** A dictionary with a series becomes a data frame first.
- **Cost:** Not measured.
- **Test:** `tests/notebook/test_frame_types.py`.

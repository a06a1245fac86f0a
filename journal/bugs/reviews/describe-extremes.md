# `describe` gave extremes in UTC

- **Found by** an independent tester (a model), on clients: `describe_gives_extremes_in_utc`.
- **Symptom:** The minimum preceded the first label.
- **Cause:** The profile skipped the conversion to local times.
- **Fix:** It converts them as labels do.
- **Cost:** not measured.
- **Test:** `tests/notebook/test_table_labels.py`.

# `dataset missing` omitted a missed correction

- **Found by:** an independent tester (a model), on clients, as a lead.
- **Symptom:** A worker kept the earlier version of a corrected file, and its list was empty.
- **Cause:** A missed file went only to workers that share another committed file with its holder.
- **Fix:** It is also listed for a worker that has a file at its path.
- **Cost:** Not measured.
- **Test:** `tests/placement/test_missing_files.py`.

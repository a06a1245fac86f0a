# Another worker's path hid an uncommitted file

- **Found by:** An independent tester (a model), on histories.
- **Scripts:** `history/local_path_hides_uncommitted_file`.
- **Symptom:** With worker-local paths, a fit without `--snapshot` omitted a file that had been delivered again.
- **Cause:** The job's check compared bare paths, and took the file for a damaged copy.
- **Fix:** It compares `WORKER:PATH` in such a dataset.
- **Cost:** A damaged copy on a worker that no commit has recorded refuses such fits.
- **Test:** `tests/coordinator/test_scanned_commits.py`.

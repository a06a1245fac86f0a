# An interrupted overwrite removed both outputs

- **Found by** an independent tester (a model): `k4_overwrite_destroys_complete_output`.
- **Showed:** Two pauses refused the job, and 0 of 16,000 rows remained.
- **Cause:** Each worker deleted the earlier directory before the job was complete.
- **Fix:** It [keeps that directory](../../scoring-in-place.md#replacing-an-output), and restores it unless the job becomes complete.
- **Cost:** One more message to each worker and one more write to the store, after the job is complete.
- **Test:** `tests/end_to_end/scoring/test_scoring_faults.py` and `tests/worker/test_output_directory.py`.

# A diluted delivery that could not be judged counted as passed

- **Found by:** an independent tester (a model): `k9_compaction_before_run_hides_delivery` and `cancelled_job_publishes_diluted_delivery`.
- **Showed:** A delivery without claims was compacted before any run, and published. It was in a backlog, its files were deleted or unreachable until the delay timeout, or the operator had cancelled the run's job.
- **Cause:** A second job judged such a delivery, on a snapshot that a backlog lacks. The run ignored every outcome of that job but a broken limit.
- **Fix:** That job is gone. The run's own job [reads the replaced files](../../diluted-deliveries.md), or else estimates the delivery's figures from the merged ones, and holds it if those cannot clear it.
- **Cost:** A correct delivery whose files are deleted can need an acceptance. An absent worker with the only retained copy delays the run.
- **Test:** `tests/end_to_end/nights/test_diluted_deliveries.py`.

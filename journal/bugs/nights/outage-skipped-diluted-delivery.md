# A brief outage skipped the check of a compacted delivery

- **Found by:** an independent tester (a model), under load with faults.
- **Showed:** A faulty delivery that [a compaction had diluted](compaction-before-a-run.md) was published, if any rows were unreachable for a moment during the run.
- **Cause:** The job of its snapshot had no delay timeout, and its refusal was ignored. The night's own job then waited for the worker.
- **Fix:** That job has the run's delay timeout.
- **Cost:** If such a delivery's files are deleted and a member is absent, the run can wait for that timeout. After the timeout, the night was still judged without that check, until [the job was replaced](unjudged-delivery-counts-as-passed.md).
- **Test:** `test_run_waits_for_unreachable_retained_files`.

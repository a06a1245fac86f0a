# `dataset missing` omitted files, or gave them to the wrong worker

- **Found by.** An independent tester (a model), on the operator's daily tools.
- **Scripts.** `restore_skips_rotated_name`, `restore_omits_job_markers`, `retired_holder_hides_missing_files`,
  `restore_takes_other_workers_files`.
- **Symptom.** The steps exited with 0, but blocks stayed under-replicated or the next commit was refused.
- **Cause.** It skipped occupied paths silently, ignored job markers, counted retired holders, and offered a missed file
  to any worker.
- **Fix.** It lists displaced blocks at their new paths and the markers that the worker lacks. Only members count as
  holders. A missed file goes to the peers of its holder, or to a new worker.
- **Cost.** Finding the peers visits every block; not measured.
- **Test.** `placement/test_missing_files.py`, `end_to_end/operations/test_worker_replacement.py`

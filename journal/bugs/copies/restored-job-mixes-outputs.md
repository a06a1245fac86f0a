# A restored scoring job left a mixed output

- **Found by:** the review of the fix for `restored_job_removes_its_complete_output`, by a model.
- **Showed:** A worker that had missed `finish` put the earlier output back, while the others kept the new one.
- **Cause:** Each worker decided alone whether the job had been complete.
- **Fix:** Before a restored job prepares or removes anything, the leader asks every worker of the output for its attempt. If one has finished it, all get `finish` for that attempt. The manifests also name the workers that the backup did not know.
- **Cost:** One or two exchanges, only after a restore. The removal of such a job's files waits for all of its workers. If no worker got `finish`, all go back to the earlier output.
- **Test:** `tests/worker/test_output_directory.py`, `test_restored_job_leaves_one_output_if_a_worker_missed_its_end`.

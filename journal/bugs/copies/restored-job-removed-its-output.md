# A restored scoring job deleted the output that it had completed

- **Found by** an independent tester (a model): `restored_job_removes_its_complete_output`.
- **Showed:** The resumed job was refused, and 0 of 24,000 rows remained.
- **Cause:** The restored store took the job for unfinished, and no worker knew better.
- **Fix:** Every holder gets the step `finish`, which writes `.staging/NAME.complete`. A directory with that job and attempt is never deleted without a backup.
  A worker that has not received the step before the restore still removes its directory.
- **Cost:** One more write to the store, and one to each holder's disk, after a job that replaces no output.
- **Test:** `tests/worker/test_output_directory.py`, `test_restored_job_keeps_the_output_that_it_has_finished`.

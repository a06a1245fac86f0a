# A shared file with a new holder refused a commit

- **Found by** a developer (a model), in a new test.
- **Showed:** `ambiguous_changes` for an append, after the leader had moved a file. No release had this bug.
- **Cause:** A new rule for copies that leave a worker's disk applied to shared storage too.
- **Fix:** It applies only to the workers' disks.
- **Cost:** None.
- **Test:** `tests/shared/test_storage_errors.py`.

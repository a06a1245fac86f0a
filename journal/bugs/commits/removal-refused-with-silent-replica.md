# A removal or rename was refused while a replica was silent

- **Found by:** an independent tester (a model), on histories.
- **Scripts:** `removal_with_silent_replica_is_refused`.
- **Showed:** `silent_members`, despite another row count or list of paths.
- **Cause:** neither change counted as a difference from the parent's files.
- **Fix:** a removal counts once the answering holders have deleted its files, and a rename if its path is new.
- **Cost:** not measured.
- **Test:** `tests/coordinator/test_commit_evidence.py`: `test_deletion_and_rename_commit_while_a_replica_is_silent`.

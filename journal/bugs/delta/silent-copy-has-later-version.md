# A lagging replica's version was published as the latest

- **Found by:** an independent tester (a model): `k20_lagging_replica_is_published`, `k57_silent_copy_refuses_finished_version`.
- **Showed:** 40,000 of 60,000 rows were published. In the other direction, a stated version that changed a property waited for a
  silent replica.
- **Cause:** Without a version, no silent copy counted. With one, every version without a changed file counted as a possible
  `VACUUM`.
- **Fix:** Without a stated version, a commit waits for every member that had the table and shows no log, and for silent new
  members. A row count does not replace that, since a restatement keeps it. Workers report whether a version is known to be no
  `VACUUM`, and only the others wait.
- **Cost:** An unstated version needs every copy. A stated `VACUUM` of the producer's copy still needs `--table` while a copy is
  silent, because a replica's own has the same log.
- **Test:** `tests/datasets/test_table_versions.py`.

# A commit took the files of two versions of a Delta table

- **Found by:** An independent tester (a model), on the fixes for Delta tables.
- **Scripts:** `rebuilt_table_is_added_to_lagging_copy`, `early_commit_mixes_two_versions`, `reinstate_hides_restore`,
  `later_replica_overrides_rollback`, `undone_delete_refuses_all_fits`, `accepted_fork_refuses_fits`.
- **Symptom:** While a replica lacked a delete, a rebuild, a `RESTORE` or a rollback, a commit kept or added its old
  rows, with effects of up to 34 standard errors. Fits stayed refused after an undone delete or an accepted divergence.
- **Cause:** A snapshot is the union of all copies' live files, and no rule compared it with a version. Each worker's
  version was saved separately, with a flag that only fits read and that little could reset.
- **Fix:** `delta_copies.py` groups workers by table: by their committed version, or else by common history or files.
  One copy must have all of the group's files in the snapshot, and its version is saved for the whole group. Otherwise
  the commit is refused as `mixed_table_versions`. A replica that missed a rollback stays outdated until a copy that
  did not miss it has its version.
- **Tried:** Taking `--reinstate` with a stated result for a divergence split the replicas of a rolled-back table, as
  the generator showed. Always preferring the latest copy was rejected: an overwritten copy that becomes a shard leaves
  the same disks as an overwrite that a replica lacks. Only a stated result tells them apart.
- **Limit:** A rebuild and its lagging replica have the logs of two shards at a
  dataset's first commit, or if only new workers have the rebuild. Equal rows, a key, too few replicas or a stated result
  refuse that commit. With changed rows and none of these it passes: a second shard leaves the same disks and request.
- **No fix is possible:** Let w1 have table A. In one history, w2 has a copy of A that no commit sees, deletes it, and writes
  table B as its correction. In the other, w2 writes the same B as a second shard. A log names no predecessor, so the disks, the
  store and the request are equal, but the right snapshots are B, and A with B.
- **Tried:** Requiring a stated result for the first rows of every keyless table beside another. That refused the rebuild, but
  also ordinary use: each first commit of several tables and each new shard, in nine more tests. It was kept only for tables with
  one id (`bugs/delta/retried-delta-load-after-failover.md`).
- **Generator:** Two of 6,000 histories broke an invariant. In seed 5201, the `--remove` and `--expect-rows` of a rollback
  also matched part of a lagging replica. A commit without a list that both drops and adds live files of one copy is now
  refused while another copy has another history or is silent (seed 685 of the shards' generator).
  Seed 4837 is in `bugs/delta/delta-change-times.md`.
- **Cost:** One field of format 4. Copies that become separate tables need one stated result. Speed was not measured.
- **Test:** `tests/coordinator/test_delta_histories.py` and `tests/end_to_end/test_delta_copies.py`.

Three false refusals stay open, with xfail tests in `tests/end_to_end/delta/test_delta_failover.py`. Accepting any of them would
weaken a protection, and a whole `--files` list is the remedy.

| Script | The refusal protects against |
|---|---|
| `silent_replica_refuses_rolling_window` | Seed 685: the answering copy lags, and the request describes the silent one |
| `split_table_refuses_restore` | A restored file that an overlapping table has updated |
| `removed_live_file_disables_row_count_remedy` | An omitted live file that offsets a lagging copy's rows |

Seed 920 of the shards' generator is an xfail too: a replica moves to a table that was emptied but not committed, the commit has
the right files, and fits are then refused.

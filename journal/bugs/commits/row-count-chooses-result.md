# A row count chose between two snapshots

- **Found by:** an independent tester (a model), on commits, faults and recorded histories.
- **Scripts:** `former_path_drops_wrong_month`, `rotation_with_remove_is_refused`,
  `old_version_at_former_path_rolls_back`, `early_night_keeps_removed_month`,
  `unstarted_delivery_publishes_previous_window`.
- **Showed:** with months of equal size, a commit kept a file that `--remove` named and dropped or missed another: up
  to 13.6 standard errors.
- **Cause:** the commit tried several sets of removals, and took the first with the stated count.
- **Fix:** with `--expect-rows`, exactly the held blocks that `--remove` matches leave. The count only accepts or
  refuses.
- **Cost:** a superseded copy now needs `--remove`, and a glob that matches too much is refused.
- **Test:** `tests/coordinator/test_commit_evidence.py`, and `test_delivery_histories.py`, whose producer records the
  rows that it means.

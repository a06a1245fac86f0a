# A Delta copy was compared with another copy's log

- **Found by:** An independent tester (a model), on the fixes for Delta tables.
- **Scripts:** `converted_replica_refuses_fit`, `converted_subset_refuses_append`, `vacuum_of_one_copy_refuses_append`.
- **Symptom:** After separate conversions or one copy's `VACUUM`, an append got `outdated_table`, or fits were refused.
- **Cause:** A commit saved one copy's id and version number for all copies.
- **Fix:** Logs are compared at their last version that changes a file. A table with another id keeps its own version while
  the copies have equal files. Keeping it after another copy's append counted a retried load twice and is undone
  (`bugs/delta/retried-delta-load-after-failover.md`), so the second script is open.
- **Open:** If that version has expired, the replica's `VACUUM` still outdates the primary. Ignoring the differing checksums
  would also accept a restored copy with an expired log. At a larger `FUZZ_SCALE`, seeds 133 and 176 show this refusal.
- **Rejected:** Replacing all comparisons of versions by the rule on files. A restored backup removes no file in its log.
- **Cost:** One field of format 4. Speed was not measured.
- **Test:** `test_replicas_may_write_logs_of_their_own`, `tests/end_to_end/test_delta_copies.py`.

## Fits beside a lagging copy

- **Scripts:** `converted_replica_refuses_fit`, `returning_converted_replica_refuses_fits`.
- **Cause:** A lagging replica is saved with its primary's version, so a fit took its later table id for a rebuild.
- **Fix:** The commit also saves the id and the digest of live paths that an earlier commit accepted from that replica. A fit
  does not count exactly that table as a change. No commit rule reads them, so a retried load stays refused.
- **Limit:** A copy that lagged at the first commit after the conversions has no such record, nor has its copy on a new
  worker (`test_lagging_converted_copy_without_a_saved_version_allows_fits`).
- **Cost:** One field with a default. Speed was not measured.
- **Test:** `test_lagging_converted_copy_refuses_fits_only_if_it_changes`, `test_fit_completes_after_a_converted_replica_returns`.

# A Delta copy was compared with another copy's log

- **Found by:** An independent tester (a model), on the fixes for Delta tables.
- **Scripts:** `converted_replica_refuses_fit`, `converted_subset_refuses_append`, `vacuum_of_one_copy_refuses_append`.
- **Symptom:** After separate conversions or one copy's `VACUUM`, an append got `outdated_table`, or fits were refused.
- **Cause:** A commit saved one copy's id and version number for all copies.
- **Fix:** Logs are compared at their last version that changes a file. A table with another id keeps its own version while
  the copies have equal files. Keeping it after another copy's append counted a retried load twice and is undone
  (`bug-retried-delta-load-after-failover.md`), so the first two scripts are open.
- **Open:** If that version has expired, the replica's `VACUUM` still outdates the primary. Ignoring the differing checksums
  would also accept a restored copy with an expired log. At a larger `FUZZ_SCALE`, seeds 133 and 176 show this refusal.
- **Rejected:** Replacing all comparisons of versions by the rule on files. A restored backup removes no file in its log.
- **Cost:** One field of format 4. Speed was not measured.
- **Test:** `test_replicas_may_write_logs_of_their_own`, `tests/end_to_end/test_delta_copies.py`.

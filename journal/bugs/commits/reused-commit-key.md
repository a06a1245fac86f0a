# A repeated key refitted an outdated snapshot

- **Found by:** An independent tester (a model), on faults around commits and on monitoring.
- **Scripts:** `faults/reused_key_refits_deleted_rows`, `monitoring/expired_key_refits_old_snapshot`.
- **Symptom:** After its job was deleted or had expired, a key refitted its old snapshot with exit code 0, although
  rows had been deleted or delivered.
- **Cause:** `reused_key` considered only additions, and only while the key's snapshot was the latest. Expiry freed
  the job's key but not its commit's.
- **Fix:** A removal that an answering holder shows also refuses. A job whose key has an earlier snapshot is refused
  while anything is uncommitted. Expiry frees both keys. Applying the second rule to `dataset commit` too broke the
  promise that a repeated key returns its snapshot, so only jobs have it.
- **Cost:** One more write for each expired refit that committed.
- **Test:** `tests/coordinator/jobs/test_repeated_requests.py`.

# A drain trusted a Delta log that it could not compare

- **Found by** an independent tester (a model): `drain_releases_unreadable_delta_log` and `drain_counts_diverged_delta_replica`.
- **Showed:** The only copy of a committed version was drained and retired.
- **Cause:** An unreadable log counted as no log. A replica whose log had expired counted as a continuation if it had the same table id.
- **Fix:** An unreadable log is a last copy. A replica counts only if its history shows the version, or a later one that a commit has accepted.
- **Cost:** If every replica's log has expired past the committed version, a drain needs a commit first.
- **Test:** `tests/end_to_end/operations/test_needed_copies.py`.

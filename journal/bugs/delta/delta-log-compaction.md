# A log compaction file revived deleted rows

- **Found by:** An independent tester (a model), on outside formats.
- **Scripts:** `protocols/log_compaction_revives_deleted_rows`, `protocols/cut_log_summary_drops_rows`.
- **Symptom:** A first commit had 16,000 rows instead of 12,000.
- **Cause:** `deltalake` omits expired removals from a compaction file, and then prefers it to the versions.
- **Fix:** It reads a temporary directory of links to the log's other files. Its result must also agree with the
  versions.
- **Cost:** Such a table needs a writable temporary directory, and gains nothing from its compactions.
- **Test:** `tests/blocks/delta/test_delta_logs.py`.

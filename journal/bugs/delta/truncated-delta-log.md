# A truncated Delta log passed for a whole one

- **Found by:** An independent tester (a model), on commits and on outside formats.
- **Scripts:** `commits/delta_log_cut_after_line`, `commits/delta_log_cut_after_version`,
  `protocols/cut_log_summary_drops_rows`.
- **Symptom:** Half of an append was committed, or the rows before an overwrite passed `--expect-rows`.
- **Cause:** JSON lines stay valid after a cut, and data files that the log lacked were ignored.
- **Fix:** `blocks/delta/delta_history.py` compares the actions with `commitInfo`, `_last_checkpoint` and `VERSION.crc`. A
  writer's data file that is newer than the whole log is a temporary file. Spark's metrics were checked only against
  logs written by hand.
- **Cost:** A write that is running, or that failed after the last version, refuses commits until its file is deleted
  or a version follows.
- **Test:** `tests/blocks/delta/test_delta_logs.py`.

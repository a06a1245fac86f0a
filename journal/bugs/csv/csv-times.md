# CSV times lost a field or gained a day

- **Found by:** an independent tester (a model), on input files and clients: `input/csv_end_of_day_becomes_next_day`,
  `input/csv_date_format_drops_utc_offset`, `input/csv_date_format_ignores_week`.
- **Symptom:** 23:59:59.9999999 became the next day, `%z` was discarded, and every week was 1 January.
- **Cause:** Seconds were rounded, and `strptime` parses fields that it then ignores.
- **Fix:** Fractions are truncated, a time with an offset becomes ISO 8601 text, and a format with an ignored field is
  refused.
- **Cost:** Not measured.
- **Test:** `tests/tabular/test_table_files.py`.

# A footer's time zone and calendar were ignored

- **Found by:** an independent tester (a model), on input files and public reports:
  `input/int96_timestamp_loses_time_zone`, `input/categorical_timestamp_loses_time_zone`,
  `public/spark_legacy_date_is_shifted`.
- **Symptom:** INT96 and categorical timestamps were read in UTC. Spark's legacy date 0001-01-01 was read as 0000-12-30.
- **Cause:** Arrow's reader restores neither.
- **Fix:** `storage/stored_times.py` restores both, for workers and for commands. Timestamps move by whole days: the
  minutes by which Java's two libraries disagree on a zone before 1900 remain.
- **Cost:** Legacy dates use the slower decoder; not measured.
- **Test:** `test_categoricals_and_zones_are_kept` and `test_legacy_calendar_of_spark` in
  `tests/storage/test_writer_metadata.py`.

# A footer's time zone and calendar were ignored

- **Found by:** an independent tester (a model), on input files and public reports:
  `input/int96_timestamp_loses_time_zone`, `input/categorical_timestamp_loses_time_zone`,
  `public/spark_legacy_date_is_shifted`.
- **Symptom:** INT96 and categorical timestamps were read in UTC. Spark's legacy date 0001-01-01 was read as 0000-12-30.
- **Cause:** Arrow's reader restores neither.
- **Fix:** `blocks/metadata/time_types.py` restores both, for workers and for commands. A timestamp before 1900 keeps its local
  time in the zone of the key `org.apache.spark.timeZone`. Without that key, equal bytes can come from any zone, and UTC
  is assumed, with a warning in the log. That turned Berlin's midnight of 1850-01-01 into 23:53 of 1849, so a model in a local zone
  refuses such a row if a session in its zone would have meant another instant (`test_mean_time_needs_the_session_zone`).
  No fix exists for a model in UTC or without a zone: a correct file from a session in UTC has the same bytes.
  Nine times in each of 603 zones were compared with Java 17: 484 zones agreed. Most of the others are links
  in Java's database, which have another mean time.
- **Cost:** Legacy dates use the slower decoder; not measured.
- **Test:** `test_categoricals_and_zones_are_kept` and `test_legacy_calendar_of_spark` in
  `tests/blocks/metadata/test_writer_metadata.py`.

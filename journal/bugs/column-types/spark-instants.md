# Spark's instants were read as local times, and the reverse

- **Found by:** an independent tester (a model), on connectors: `spark_declared_zone_shifts_times`,
  `predict_shifts_spark_times`, `delta_refit_shifts_appended_int96`, `delta_fit_scores_local_times_as_utc`,
  `csv_offset_fit_depends_on_input_zone`.
- **Symptom:** Policies that start at local midnight fell into the previous year.
- **Cause:** Only a Delta commit recorded that INT96 is UTC, and the fit then applied that to any input. A fit of text
  read timestamps in whichever zone they had.
- **Fix:** Spark's footer key marks its INT96 columns, also in the files that commands derive. A refit takes `stores_utc`
  from the dataset. `predict` and frames refuse times without a zone for a fit that has it, and a fit of text refuses timestamps
  in UTC.
- **Tried:** Refusing every zone for a fit of text also refused the frame that the text came from. Another zone therefore
  gives its local time, as an offset in text does.
- **Remains:** See `bugs/column-types/int96-in-declared-zones.md`.
- **Cost:** Row hashes are computed again. Derived files read such a column with the slower decoder; not measured.
- **Test:** `tests/end_to_end/columns/test_spark_timestamps.py`.

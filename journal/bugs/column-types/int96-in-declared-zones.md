# INT96 in a declared zone was read by file, not by column

- **Found by:** an independent tester (a model), on the fixes to reading input: `pandas_copy_of_spark_counts_twice`,
  `pandas_extract_of_spark_shifts_prices`, `upgrade_changes_int96_prices`, `legacy_refit_shifts_new_spark_files`,
  `legacy_refit_ignores_declared_zone`, `legacy_severity_refuses_pure_premium`.
- **Symptom:** pandas' copy of a Spark file had other times, so its rows counted twice and got other prices. Saved fits
  changed prices, refits shifted only the new files, and a pure premium was refused although no file had INT96.
- **Cause:** Only a file's footer showed that its INT96 is UTC. Neither the dataset nor the fit recorded it.
- **Fix:** A commit and a fit record `int96_writers`. Beside Spark's, any other timestamp without a zone is refused.
  An earlier fit has `ignored_int96_writers`, which conflicts only with a writer that occurs. Its refit drops them if
  no file has one. A refit that would take UTC for local time in only some files is refused. A 0.3.0 fit takes the
  dataset's zone, unless the column is INT96, categorical or hashed by its condition.
- **Cost:** Footers are read again after the upgrade. With a declared zone, a fit has one more exchange, which decodes
  no column, and a commit visits the schema of every file; not measured.
- **Test:** `tests/end_to_end/columns/test_spark_timestamps.py`.

## Later finds

An independent tester (a model) of the fixes to reading found these.

| Script | Cause | State |
|---|---|---|
| `spark_extract_shifts_prices` | A pandas copy was priced up to 34% off, since only a declared zone recorded `int96_writers` | Fixed. A commit records them in an inferred zone too, and a refit in a saved zone that the dataset has lost. The first commit of a Spark file hashes all rows again; not measured |
| `refit_shifts_rewritten_dataset` | If a refit took the UTC clock of every file for local time, the fit was assumed to have done so | `refit` and `--design-from` are refused; `evaluate` keeps the prices of `predict`. A fit of 0.4.0 or without a zone is the same whether it read local times or UTC. Adopting the zone was not tried, since it changes levels and hashed holdouts |
| `redeclared_zone_refuses_refit` | A saved fit only gained `int96_writers` and `stores_utc`. The latter shifted the local times that replaced a Delta table | Fixed. A fit takes both from a dataset whose zone this release has declared. A declaration of 0.4.0 does not count, since it recorded no writers |
| The same, with text | Only timestamps were checked for a zone | Fixed. A commit, a fit and `predict` refuse text with a time of day but no offset, since a local time has the same text. A date stays local, so a copy that prints UTC midnights as dates is not detected |

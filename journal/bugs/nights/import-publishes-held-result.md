# `model import` published a held result

- **Found by:** an independent tester (a model): `import_publishes_replaced_held_job`.
- **Showed:** The night without claims was published, and its hold was gone.
- **Cause:** The import took every `NIGHT.json` as published, unless the history had that very job as held.
- **Fix:** A result that needed an acceptance is imported as held, unless the directory shows its publication: by the
  script's records, by `.accepted/NIGHT`, or by a later run's result that follows it.
- **Cost:** An accepted last night of a directory that 0.6.0's `--output-dir` wrote needs another acceptance.
- **Test:** `test_import_does_not_publish_a_held_result_that_was_fitted_again` in
  `tests/end_to_end/nights/test_held_deliveries.py`.

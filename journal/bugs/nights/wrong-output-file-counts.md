# A wrong output file counted as the published result

- **Found by:** an independent tester (a model): `damaged_result_file_counts_as_published`,
  `recreated_model_keeps_other_design`.
- **Showed:** `run` exited with 0 beside a file with an intercept of 1.569 for 0.569, or with coefficients 8.5 standard
  errors away.
- **Cause:** Only the specification and the snapshot were compared.
- **Fix:** A file with other bytes must pass `verify`, have the same design, and agree within the two fits' tolerances.
- **Cost:** None for an equal file.
- **Test:** `test_damaged_file_or_another_design_is_not_the_published_result` in `tests/end_to_end/nights/test_runs.py`.

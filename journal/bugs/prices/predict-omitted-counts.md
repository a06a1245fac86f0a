# `predict` counted no lookup default, and nothing of an inner fit

- **Found by:** an independent tester (a model): `predict_omits_counts_of_inner_fit`, `predict_lookup_default_silent`.
- **Showed:** Both counts were 0 for 100 quotes of a new brand and the age 2.
- **Cause:** The operator `predict` drops the counts of its cached predictor, and only `fit` counted defaults.
- **Fix:** `model/coverage.py` counts all three kinds for a file and for scoring in place, and descends into each named fit. A scoring result has the new field `default_row_counts`.
- **Cost:** The keys of a lookup with a default, and the inputs of an inner fit, are evaluated a second time. Not measured.
- **Test:** `tests/results/test_coverage.py`.

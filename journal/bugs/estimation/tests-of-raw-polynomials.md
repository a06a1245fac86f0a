# Wald and drop tests used nearly dependent coefficients

- **Found by:** An independent tester (a model), on statistics. Scripts: `wald_test_of_raw_polynomial_is_wrong`,
  `drop_test_keeps_part_of_raw_polynomial`.
- **Showed:** A Wald statistic of 49 for 772, and a deviance change of 7 for 346.
- **Cause:** One inverted the covariance of raw powers. The other ignored small entries of the transform.
- **Fix:** Both use `compute_restriction`, the same hypothesis in working parameters. The second script's model is now
  refused, because its coefficients cannot be saved.
- **Cost:** Not measured.
- **Test:** `tests/programs/inference/test_uncentred_terms.py`.

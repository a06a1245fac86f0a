# Score tests counted the wrong degrees of freedom

- **Found by:** An independent tester (a model), on statistics. Scripts: `score_test_calls_product_aliased`,
  `score_test_counts_rounding_as_column`.
- **Showed:** `year:build_year` had 0 on 0 degrees of freedom for 46.7 on 1, and spanned terms had 1.
- **Cause:** A product was not centred, and the threshold for an alias was a fixed 1e-9.
- **Fix:** Products are centred. The threshold is each direction's bound on rounding, from precise sums. A value within
  1 to 50 times that bound is refused.
- **Cost:** A group of candidates with an aliased column takes a second pass.
- **Test:** `tests/programs/inference/test_uncentred_terms.py`.

# `compare` split a factor with two spellings

- **Found by:** an independent tester (a model), on the fixes to results. Scripts: `compare_splits_factor_with_two_spellings`.
- **Showed:** Equal models had a shift of 6.3 standard errors.
- **Cause:** Factors of one expression were numbered separately although their levels were equal.
- **Fix:** They are numbered by their sets of levels; each keeps its own level indices.
- **Cost:** Not measured.
- **Test:** `results/test_prices.py`.

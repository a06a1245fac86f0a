# A Gaussian fit tries other starts only at its first dispersion

- **Found by:** An independent tester (a model), who tried to break the search for strengths. 0.6.0 has it too.
- **Showed:** With 600 rows and small residuals, the trends of brands were shrunk to 0, 38 units of log likelihood below the wide form's maximum. A refit then found them.
- **Cause:** The dispersion at the default strengths was far too large to show the trends, and a Gaussian fit has no second round.
- **Fix:** A Gaussian fit tries the other starts again whenever its dispersion has changed by 5%. Doing so in every family failed a gamma model's comparison with mgcv: it ended at a variance of 0. Other families search again in each round.
- **Cost:** Further searches on the coordinator, not measured. No exchange.
- **Test:** `test_gaussian_fit_of_few_rows_has_the_maximum_of_its_wide_form`. It passed with 60 seeds.

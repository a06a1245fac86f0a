# A wide fit omitted the Laplace term

- **Found by:** A developer, who compared wide models with their dense forms.
- **Showed:** Of 120 random models with a smooth term and 500 to 4,000 rows, 31 were over 0.05 standard errors from their dense form, up to 0.20. With 2 to 12 rows for each level, 24 of 30 were, up to 0.75.
- **Cause:** The criterion held the information fixed. Its change with the estimate needs the variance of each row's predictor, which includes the row's levels.
- **Fix:** A wide fit has the term under the dense fit's rule, through the same kernel. The request has each level's covariances with the dense parameters, and its variance from the selected inverse. The term is summed once the strengths
  change by under a factor 1.6, and again when degrees of freedom have moved. The check of stationarity and `verify --recompute` include it.
- **What failed:** For two factors, the completion's variances left 0.066 beside heavy rows, so probes now correct them where the degrees of freedom exceed 1% of the rows. Sixteen left 0.12 in a gamma model with two rows for each level, so their number follows that share. The final check took the term's slope from the completion, and refused a correct logit model. It now solves exactly before it refuses.
- **Result:** None of the 120 is beyond 0.008. Of the 30 sparse models, 29 were within 0.024 with 16 probes. The other is that gamma model, whose strength is now 5% from the dense form's instead of 31%.
  Fifteen models whose policies have 60 rows each are within 0.038.
- **Cost:** The 120 take 8.4 rounds instead of 6.6, and 1.5 `laplace` exchanges. Each sends every worker a matrix of the border's size, and two sparse factors add one solution.
  With `s(value)` in the benchmark `glum`, a cluster uses 18 CPU seconds instead of 12, and 42 MB instead of 21, in the same six rounds. Models without an estimated smooth term are unchanged.
- **Test:** `test_smooth_term_of_few_events_has_one_result` and `test_smooth_term_beside_levels_with_few_rows_has_one_result`.

An independent tester (a model) found that the request exceeded a message with 198,000 levels and 59 dense parameters. A large matrix now has 28 bits of mantissa, which compress to five eighths, and that model fits.
The test is `test_large_laplace_request_is_rounded_so_that_it_compresses`.

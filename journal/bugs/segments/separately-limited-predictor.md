# A large offset and the rest of the predictor were limited separately

- **Found by:** an independent tester (a model), on workers: `trend_offset_on_year_drifts`. The review of that fix found the other four places.
- **Showed:** With the offset `-0.31 * year`, a certified fit was 1,896 standard errors off. With `-0.15 * year`, robust errors were 240% off.
- **Cause:** The fused kernel splits the mean into factors. The Poisson row function limits its argument at -600, and so limited one factor
  of a product that was near 1. The same applied to the effects of periods, to the null model's intercept, to the squared exposure of robust errors,
  and to a delivery's means without their exposure.
- **Fix:** A part of the predictor is a separate factor only up to a magnitude of 64. A larger offset stays in the kernel's predictor, and the other
  cases use the plain kernel or the files. For robust errors the exposure joins the offset as its logarithm.
- **Cost:** See [the fast paths](../../fast-paths.md#what-it-costs).
- **Test:** `test_case_that_once_disagreed`, with the cases `large offset`, `large offset and effects`, `doubled offset` and `squared exposure`.

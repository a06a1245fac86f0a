# A smooth term kept the Laplace term of other strengths

- **Found by:** a developer, as one gamma set of 1,000 rows that was 0.055 standard errors from mgcv. Its rows were not kept, so the cause comes from 160 new sets of that kind.
- **Showed:** 6 of the 160 were beyond 0.05, up to 1.2. For two of them at least, mgcv finds only one maximum from 17 starts, so ours was none.
- **Cause:** The gradient of log|H + S| was summed again only after a long step of the estimate. But it depends on the strengths, and adding it had moved one log strength from −3.3 to −1.4, where the maximum is at −2.5.
- **Fix:** It is also summed again if the degrees of freedom have changed by 0.1 since. A strength then moves by at most a factor e in each round, and stays once reversals have bracketed it.
- **What failed:** Summing it in every round, or again without a limit on the step. The term is linear, so with a row of high leverage the strength jumped between −3 and 9.7, and one set was refused after 60 rounds.
  Searching only from the present strengths did not help, since that search went as far.
- **Result:** 1 of the 160 is beyond 0.05. mgcv has two maxima there, and the one from its default start is the lower by 0.04. On 240 further sets, which chose no constant, 2 are beyond it instead of 9: 0.07 and 2.1. Those two were not examined, and mgcv reported a failed step for one of the 240.
- **Cost:** On the 160, a fit has 1.3 of these passes instead of 1.0, and 3.0 rounds instead of 2.6. The worst set has 26 rounds instead of 6. With over 2,000 events for each degree of freedom there is no such pass.
- **Test:** `test_laplace_term_follows_the_strengths`.

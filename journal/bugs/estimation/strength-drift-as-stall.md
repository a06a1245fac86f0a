# A slowly changing strength counted as a stall

- **Found by:** an independent tester (a model), in 1 of 748 small smooth fits.
- **Showed:** `y ~ s(a) + s(b) + s(c)`, gamma, on 150 rows was refused as `not_converged` after 12 rounds. Before the [Laplace term followed the strengths](stale-laplace-term.md), it took 8.
- **Cause:** One log strength changed by 0.01 in each round. That is within the 0.02 of stationary strengths, so the rounds counted as stalled by rounding, and 8 of those fail a fit.
  But the change itself kept the bound on the standard errors at 1.5%, above its limit of 1%.
- **Fix:** A round in which a smooth term's log strength changes by over 0.002 never ends a fit as stalled. That changes only fits that were refused, and reversals still end a cycle.
- **Rejected:** Fixing the strengths after three stalled rounds, which takes 8 rounds. It stops at a log strength of −4.29, with a stale Laplace term. When that is summed again, reversals bracket the strength at −3.87.
- **Cost:** This fit takes 23 rounds. It was not compared with mgcv.
- **Test:** `test_slowly_changing_strength_is_not_a_stall`.

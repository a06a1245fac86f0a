# The kernel's own logarithm selected the piece of a spline

- **Found by:** an independent tester (a model), on workers: `tied_knots_of_logarithm_drift`, `step_spline_of_logarithm_drifts`.
  The review of that fix found the logarithm of zero.
- **Showed:** `bs(log(value), df=7, degree=1)` with a common value of 10,000 was 14 standard errors off. `I(1 / log(x))` with zeros was 0.44 off.
- **Cause:** The fused kernel's logarithm can differ from NumPy's in the last bit, so the rows on a knot fell into the piece below it. It is also finite at 0.
- **Fix:** The result of a logarithm or a spline may only be an operand of sums, products, powers and `abs`, which keep its error small and an infinity infinite.
  For any other use, and for weights and exposures, the `Encoder` computes it, as it does for `predict`.
- **Rejected:** A test for a continuous spline. Knots that differ in their last bits give a continuous spline with the same jump.
- **Cost:** See [the fast paths](../../fast-paths.md#what-it-costs).
- **Test:** `test_case_that_once_disagreed`, with the cases `tied knots`, `steps` and `logarithm of zero`.

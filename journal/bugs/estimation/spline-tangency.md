# A monotonic spline whose slope touches zero exceeded its drift bound

- **Found by:** A review of the changed tests. No script.
- **Symptom:** 0.02 standard errors from the optimum on 400,000 rows, and 0.04 on 4 million, with a `drift_bound` of 1e-6.
- **Cause:** The constraints on 1,024 subintervals excluded some monotonic curves, and the bound ignored that.
- **Fix:** There is no grid. Cutting planes are added at the exact minima of the slope, and Newton steps then locate each
  point where it touches zero. The multipliers belong to the returned curve's own tangencies, so the certificate counts
  any remaining error.
- **Tried:** Cutting planes alone. They left about 1e-4 standard errors, and 2 of 12 constructed cases had no certificate.
- **Cost:** 800 small random fits took 83 s instead of 63 s, in about as many rounds (one run each, under load).
- **Test:** The two tests of `drift_bound` in `tests/programs/penalties/test_monotonic_curves.py`.

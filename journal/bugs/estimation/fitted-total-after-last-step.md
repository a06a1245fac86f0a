# The rate change ignored the last Newton step

- **Found by:** an independent tester (a model), on the core.
- **Shown:** `rate_change_ignores_last_step`: `rate_change` was 0, and the saved coefficients gave 1.3·10⁻⁴.
- **Cause:** Under a canonical link the fitted total is taken to equal the actual one. A step d leaves up to d'Hd / 2, which
  the 1% on standard errors limits only to a relative 2·10⁻⁴.
- **Fix:** The stop rule also requires that this is at most 4·10⁻⁵ of the total.
- **Rejected:** Reporting the total of the saved coefficients, which is then as far from the pooled fit's.
- **Cost:** One more round if the last step moves the rates by over 0.9% in the root mean square. Not timed.
- **Test:** `test_rate_change_is_that_of_the_saved_coefficients`.

# Open: a cloglog interaction can have no certificate

- **Found by:** an independent tester (a model), on the core: `cloglog_interaction_has_no_certificate`.
- **Symptom:** `product * poly(value, 2)` is `not_converged` if one product's values are 30 times the other's.
- **Cause:** The predictor bounds give each level the range of all rows. The curvature rate reaches its cap of 300, and
  the bound on a row's norm is 2,049. With a rounding bound of 7.9e-8, the information is then proven only within 5%,
  although the distance is 8e-8.
- **Tried:** No fix. A tighter proof needs each variable's range in each cell, or the predictor's range from the rows.
  Either is a new pass.
- **Test:** `test_cloglog_interaction_of_levels_with_different_ranges_has_a_certificate` (`xfail`).

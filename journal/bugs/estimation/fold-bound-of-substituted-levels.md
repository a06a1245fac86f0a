# A fold's error bound had no proof for substituted levels

- **Found by:** a developer, by reading. No fold was seen to exceed its bound.
- **Showed:** The third-order term of `deviance_error_bound` took the certificate's bound on each row's change.
- **Cause:** That bound may come from the measured extremes of the rows. A held-out row that is scored at the fallback or the latest period is none of those rows.
- **Fix:** Such a fold bounds the change over all combinations of the design's levels and ranges.
- **Cost:** With an outlier, such a fold can need another round.
- **Test:** `test_bound_of_a_fold_does_not_trust_measured_rows_for_substituted_levels`.

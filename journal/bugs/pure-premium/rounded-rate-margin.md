# The margin for rounded rates took prior weights for a claim count

- **Found by:** an independent tester (a model), on the fixes to results. Scripts: `rounding_margin_mistakes_prior_weights`.
- **Showed:** `actual` was a third too high, or unweighted beside a weighted `expected`.
- **Cause:** Any severity input within 0.5 or more of response times weights became the count.
- **Fix:** The count must be an integer whose quotient by the weights rounds to the stored rate. A severity count
  that equals only the numerator of the rate shows prior weights, and is refused.
- **Cost:** A rate whose exposure was rounded afterwards, by over 0.01 claims, is refused.
- **Test:** `programs/review/test_pure_premium.py`.
- **Later find:** `rounded_weights_refuse_pure_premium`. Weights that are the rate's explicit divisor, rounded, were refused as prior
  weights. They now count as the exposure if the rounding changes no row by over 0.01 claims.

# Rounded products bias the strengths and standard errors of two wide factors

- **Found by:** A developer, who compared the fits of [flat parents](flat-strengths-of-two-factors.md) with their dense forms once they ended.
- **Showed:** With 2.4 billion claims, a parent's strength was 25% too low and a standard error 15% off. With 120 million claims the errors were 1.3% and 0.6%.
- **Cause:** The products of the cross table had enough bits for errors that grow with the root of the elimination's inflation. Some grow with the inflation itself.
- **Fix:** Beyond an inflation of 4,096, each doubling adds a whole bit instead of half a bit.
- **Cost:** About 5 more mantissa bits in each product at that scale. The bytes were not measured.
- **Test:** `test_flat_parents_have_one_result_with_billions_of_claims`.

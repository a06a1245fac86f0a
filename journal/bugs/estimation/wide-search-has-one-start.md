# District trends beside `within` are shrunk to 0

- **Found by:** An independent tester (a model).
- **Showed:** In 51 of 60 seeds the log marginal likelihood was far below its maximum, and a rate up to 107% off.
- **Cause:** The wide fit ran one local search, from a pilot that lacks the parent's effect.
- **Fix:** Stationary strengths are compared with the maxima from the dense fit's starts, by the same code.
- **Cost:** See [Stationary strengths](../../stationary-strengths.md).
- **Test:** `test_uncentred_slopes_have_one_result`.

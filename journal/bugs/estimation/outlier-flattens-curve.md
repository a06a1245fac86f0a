# An outlier flattened a curve of few knots

- **Found by:** An independent tester (a model).
- **Showed:** With 30 ages of 9,999,999, three of them with a claim, `s(age, k=4)` was certified with a deviance 349 too high, and a rate 45% off. Release 0.6.0 did the same.
  In 250 random models whose outliers have claims, a scan of each strength found a criterion that was better by over 10 in 33, and by up to 501.
- **Cause:** A curve is shrunk once the strength exceeds its ratio of information to penalty weight. The outlier's curve had a ratio about e²² times the other's, and the criterion has a maximum between the two.
  The only start was the median log ratio, which lies in that gap if half of the curves are outliers' curves. The lower limit of the strength came from the mean ratio, which is the outlier's, so it could also exclude the best maximum.
- **Fix:** The log ratios of a smooth term are split into clusters at gaps of over 6. The dense and the wide search also start from each cluster below the present strength, and their lower limits fall by the distance between the clusters.
  Claim-free outliers on both sides can dominate every ratio, so a gap in the penalty's weights then adds a cluster. The wide search omits strengths at which rounding decides its criterion: it had jumped back to a straight line for a false gain of up to 10⁹.
- **Result:** In the 250 models, the scan gains at most 2.3. In 120 models without a sentinel, 119 keep their deviance to the last bit, and their rounds. In the other, `s(v, k=4)` of a lognormal number, the search finds a higher maximum, with a deviance that is lower by 17.
- **What failed:** Starts from clusters above the present strength. A round's model is not valid that far from a saturated outlier, and one correct fit became a straight line with a deviance 162 higher.
- **What remains:** The strengths still have no proof. In about 190 random models with claim-free outliers, the scan gains up to 8 in a few, most with `k=3`, and 77 in one with outliers of 10¹⁰ on both sides, whose fit is unchanged.
  The scan uses the last round's model, so those gains are unconfirmed.
- **Cost:** A fit with an outlier takes about 30% more CPU time in one process, and one whose curve is no longer flattened can take many more rounds if the outlier is claim-free.
  Three fits with claim-free outliers of 10⁹ or more, which had ended before, are now refused. One with outliers on both sides, and a wide one that had been wrong, name the outlier. A surface is refused for nearly dependent columns, after three times as long.
- **Test:** `tests/programs/penalties/test_outlier_strengths.py`.

# The strength of a straight curve fell by 0.5 in each round

- **Found by:** A developer, in the rounds of gamma models with three smooth terms and 150 rows.
- **Showed:** 12 of 300 fits took over 24 rounds, and one took 71.
- **Cause:** A stale Laplace term sent a log strength to its upper limit, and the reversal limited its change to 0.5. It then had to fall by 8, although the curve stayed straight for most of that way.
- **Fix:** While a smooth term's curves have under 0.1 degrees of freedom for each unit of its limit, its strength may fall to that many at once.
- **Result:** 3 of the 300 take over 24 rounds, and at most 36. Of the 28 fits whose rounds changed, 4 have a prediction over 0.05 standard errors from the exact maximum of REML, where 11 had. The largest is 0.08, and was 0.14.
  With 0.4 instead of 0.1, the rounds were the same.
- **Cost:** None that was measured.
- **Test:** `test_strength_of_a_straight_curve_falls_without_its_limit`.

An independent tester (a model) found two fits with distant outliers that this change got refused, since even 0.1 degrees of freedom move such a row far. It now applies only to a term with several curves whose roughness spans under 10¹².

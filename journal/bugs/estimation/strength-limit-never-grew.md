# The limit on a strength's change never grew

- **Found by:** an independent tester (a model), as a small smooth fit that took 171 rounds instead of 6. A fit is refused after 200.
- **Showed:** `y ~ s(a) + s(b) + s(c)`, gamma, on 150 rows took 157 rounds in one of our own sets.
- **Cause:** Since the [Laplace term follows the strengths](stale-laplace-term.md), summing it again can reverse a strength far from its maximum. Such reversals halved the limit to 0.06, and the log strength then had to rise by 8.
- **Fix:** The limit doubles once a strength has reached it in 48 rounds without reversing, and again after every 4 more. It does so at most 6 times, so reversals still end a cycle.
- **What failed:** Doubling from 24 such rounds on. The 157 rounds became 49, but four of 363 fits went from about 40 rounds to about 80. From 8 on, one went from 22 to 85.
- **Result:** Three fits take 71, 78 and 60 rounds instead of 157, 108 and 63, and their log strengths are within 0.02 of the earlier ones. None of 249 further sets was refused. They were not compared with mgcv.
- **What remains:** This bounds the slow cases, and does not remove the early reversals. 15 of the 363 fits took over 24 rounds, until [straight curves lost that limit](straight-curve-crawls.md).
- **Test:** `test_limit_on_a_strength_change_grows_after_many_limited_rounds`.

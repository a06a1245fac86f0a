# One collision in the sketch moved a rare level's clustered error by over 1%

- **Found by:** An independent tester (a model), on fits. Script: `clustered_errors_of_rare_levels_exceed_one_percent`.
- **Showed:** With 200 levels of 50 claims, two of three keys gave an error beyond 1%, up to 2.8%.
- **Cause:** Each cluster had one bucket. A collision of two of a level's n equal scores changes its error by 1/n.
- **Fix:** Each cluster has one bucket in each of 256 segments, so a collision changes it by 1/(256 n). The variance, the
  messages and the number of passes are the same. The error is still random: for n equal scores, Skellam's distribution
  gives at most 1.3 in a million beyond 1% (at n = 3), against 0.3 for a normal error.
- **Tried:** 64 segments, which leave 2 in 1,000 levels of three clusters beyond 1%.
- **Cost:** A batch's rows are first summed by cluster. CPU seconds of a clustered fit of 2 million rows and 56 parameters
  in a frame, with 64 segments and now (one run): 4.8 and 3.4 with 12 adjacent rows a cluster, 4.4 and 7.9 with 50,000
  scattered clusters, and 4.5 and 19.9 with one row a cluster. 0.4.0 took about 0.24.
- **Test:** `test_errors_of_*levels_with_*` in `tests/programs/inference/test_sandwich.py`.

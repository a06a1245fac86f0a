# One collision in the sketch moved a rare level's clustered error by over 1%

- **Found by:** An independent tester (a model), on fits. Script: `clustered_errors_of_rare_levels_exceed_one_percent`.
- **Showed:** With 200 levels of 50 claims, two of three keys gave an error beyond 1%, up to 2.8%.
- **Cause:** Each cluster had one bucket. A collision of two of a level's n equal scores changes its error by 1/n.
- **Fix:** Each cluster has one bucket in each of 64 segments, so a collision changes it by 1/(64 n). The variance, the
  messages and the number of passes are the same.
- **Remains:** The error is still random. By arithmetic, about 2 in 1,000 levels of three equal scores exceed 1%. With two
  clusters, the first case came in the 44th sketch of 100 levels. An exact result needs a bucket for every cluster.
- **Cost:** A clustered fit of 2 million rows and 56 parameters in a frame took 3.3 s of CPU, against 0.24 s in 0.4.0.
  That includes the cost of the larger sketch.
- **Test:** `test_errors_of_levels_with_*` in `tests/programs/test_sandwich.py`; one is `xfail`.

# Clustered errors were more than 1% off

- **Found by:** An independent tester (a model), on statistics. Scripts: `clustered_errors_exceed_one_percent`.
- **Showed:** 15 of 40 errors were beyond 1%, the worst by 2.3%.
- **Cause:** 4,096 buckets give a standard deviation of 1.1%.
- **Fix:** 131,072 buckets give 0.2%, so 1% is 5.1 deviations. It remains a random error. Replies keep their size limit,
  because each exchange has the buckets of a few parameters.
- **Cost:** Each task sends 1 MiB for each parameter, up to 32 times more for 60 of them. By arithmetic, 800 tasks and
  60 parameters send 50 GB in 30 passes. A clustered fit of 8 million rows and 58 parameters in a frame took 4.3 s of
  CPU instead of 1.4 s.
- **Test:** `tests/programs/inference/test_sandwich.py`.

# Heavy-tailed claims look like differences between levels

- **Found by:** The review of this journal.
- **Showed:** A gamma model of Pareto or log-normal claims, with 200 equal levels of 25 rows, estimates a
  `standard_deviation` of up to 0.34. With 250 rows each it is up to 0.2 (72 samples in all).
- **Cause:** The gamma likelihood is wrong for those claims, and REML is defined by that likelihood. mgcv is reported to
  find more.
- **Fix:** None in the code: it is the estimate that the manual defines. The manual now says so, and names `clip()`.
- **Cost:** None.
- **Test:** `test_heavy_tail_is_not_mistaken_for_level_effects` is the existing limit on it.

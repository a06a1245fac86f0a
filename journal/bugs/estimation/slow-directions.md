# Very unequal weights took thousands of exchanges

- **Found by:** An independent tester (a model).
- **Showed:** Two wide factors of 1,200 levels took 2,200 exchanges and 76 s for 6,000 rows.
- **Cause:** Each heavy row is a slow direction of conjugate gradients, and each of the fit's solutions had to find them all again.
- **Fix:** The fit [keeps those directions](../../crossed-errors.md#very-unequal-weights) in its preconditioner. Such a case takes 616 exchanges instead of 2,354. One of 5,000 levels still takes 4,286.
- **Cost:** Up to 32 MiB for the kept directions and as much for those of one solution, and up to half more of the coordinator's CPU time. A fit whose solutions take under six iterations keeps none.
- **Test:** `test_very_unequal_exposures_need_at_most_three_times_the_exchanges`.

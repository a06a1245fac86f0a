# Stored strata had no bound on their memory

- **Found by:** an independent tester (a model), on refits and caches.
- **Shown:** `stored_strata_exhaust_memory`: an idle worker grew by over 1 GiB after a fit of 60,000 rows.
- **Cause:** Each combination of merged labels has a Hessian, and the size was checked only afterwards.
- **Fix:** An entry is abandoned at 32 MiB of strata, and the refit takes the general path. Subtotals have the same
  bound, a reply adds its strata in groups of that size, and only entries of up to 2 MiB wait for a subtotal.
- **Cost:** Such a model reads all rows every night, as it did when its entries were too large to store.
- **Tests:** `test_many_strata_take_bounded_memory_and_the_general_path`.

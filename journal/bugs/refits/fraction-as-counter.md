# Percentages that arrived as fractions passed as a counter

- **Found by:** an independent tester (a model), on the fixes of fits: `unit_check_misses_percent_as_fraction`.
- **Showed:** 20,000 values that were 100 times too small were published.
- **Cause:** For counters such as `day / 365`, every mean from the smallest fitted value up to 3 was exempt.
- **Fix:** A mean is exempt from one to three steps. The step is 1, or the smallest fitted value if no new value is below it.
- **Cost:** A counter with over 1,000 steps below 1, such as `hour / 8760`, needs one acceptance when it restarts, as one in whole hours does.
- **Test:** `test_percentage_as_a_fraction_is_no_counter`.

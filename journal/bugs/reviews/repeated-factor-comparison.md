# `compare` merged two factors of one column

- **Found by:** An independent tester (a model), on clients. Script: `compare_omits_levels_of_repeated_factor`.
- **Showed:** The coefficient of a region whose rate had doubled was absent.
- **Cause:** Factors were keyed by their expression, so the last replaced the others.
- **Fix:** Factors with one expression correspond by name, and then in order. The page prefers an equal name too.
- **Cost:** Not measured.
- **Test:** `tests/results/test_prices.py`.

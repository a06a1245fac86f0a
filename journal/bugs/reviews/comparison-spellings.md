# `compare` reported differences between equal models

- **Found by:** An independent tester (a model), on results, as two leads.
- **Showed:** The intercept shifted from `poly(age, 2)` to `poly(age / 10, 2)`, and `log(e)` and `np.log(e)` were
  "different offsets".
- **Cause:** Only splines of one argument counted as bases with other origins, and offsets were compared with their
  text.
- **Fix:** Any two bases of the same columns count, unless one is converted to the other. Offsets are compared by
  expression.
- **Cost:** Not measured.
- **Test:** `tests/results/test_prices.py`.

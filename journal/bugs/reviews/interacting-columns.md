# Interacting columns had false shifts and impossible bases

- **Found by** an independent tester (a model), on results: `compare_shifts_indicator_of_spline`,
  `comparison_holds_column_at_two_values`, `isnull_of_text_moves_base`.
- **Symptom:** Two fits of one curve differed by 51 standard errors, or were charted as two curves. The base of
  `isnull(broker) * age` matched no policy.
- **Cause:** Only factors were known to absorb a spline's origin. Held inputs were aligned only if their kinds were
  equal. `isnull` of text was taken for a function of a number.
- **Fix:** Numeric inputs of a spline's term get no shift either. A column and its factor are held at one value, and a
  chart is omitted if the fits hold different functions of one column. The column's type decides what is derived.
- **Cost:** not measured.
- **Test:** `tests/results/test_prices.py`.

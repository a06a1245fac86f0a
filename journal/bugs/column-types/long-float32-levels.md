# A float32 of many digits was another level, cluster or row of `compare`

- **Found by:** an independent tester (a model), on the fixes to reading input: `float32_levels_split`. The refit was
  found by reading the code.
- **Symptom:** A fit of the float32 1048576.2 or 1/12 gave the float64 the fallback. 12345.67 was two clusters and two
  rows of `compare`. A refit's stored sums gave the other form of a rare level to the fallback.
- **Cause:** A level did not record its type, and only the encoder matched the two forms.
- **Fix:** A factor saves its `float32_labels`, which match their shortest decimals of any length. Any other number that
  rounds to one is refused, and so are both forms in one new fit if the exact value is short enough to be a value of its
  own. Clusters merge the forms of ten digits or more, and refuse the others if the files' types differ. `hash()` and
  folds keep their values, for saved holdouts.
- **No fix:** A float32 that was widened before it was stored has the bytes of a float64 such as 1048576.25. A fit that an
  earlier release saved is the same for both types.
- **Cost:** A refit has no strata for a factor with such short values. Time was not measured.
- **Test:** `tests/model/test_exact_numbers.py`, `tests/end_to_end/columns/test_column_types.py`.

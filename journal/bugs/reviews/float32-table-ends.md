# A table lacked a step at the end of a float32 column

- **Found by:** an independent tester (a model), on clients and connectors: `per_value_table_misses_float32_end`.
- **Shown:** With `I(bonus > 0.3)`, rows at the minimum had the rate of those above it.
- **Cause:** The table began at 0.300000012, which exceeds 0.3, whereas the float32 equals that constant.
- **Fix:** An end that is a float32 is replaced by its decimal.
- **Cost:** Not measured.
- **Test:** `test_step_at_an_end_of_a_float32_column_has_a_row`.

A tester of the fix (a model) left a lead: the decimal 39000.39 of a maximum fails `x >= 39000.3901`, which the float32
satisfies. An end is now shortened only if every term keeps its value. Random models also showed that an evaluation's end,
59000.58984, lacked the step of `x < 59000.59`. That constant now has a row. The test is
`test_last_row_has_the_price_of_a_float32_maximum`.

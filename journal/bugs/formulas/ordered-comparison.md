# `<` ignored the order of a categorical

- **Found by:** an independent tester (a model), on public reports: `public/ordered_comparison_uses_code_points`.
- **Symptom:** `risk >= 'medium'` left out `high`. The bands of `cut` had the same fault.
- **Cause:** Text was always compared by code point.
- **Fix:** A model that orders a column saves the column's order, and compares ranks. A label outside the order is
  refused, as is an order that the files mark but do not store. A comparison of bands becomes a list of bands.
- **Cost:** Not measured.
- **Test:** `tests/model/test_text_labels.py::test_comparison_follows_the_order_of_a_categorical` and the tests after
  it.

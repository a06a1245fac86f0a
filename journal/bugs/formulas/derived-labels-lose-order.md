# `fillna`, `where` and `group` dropped an order

- **Found by:** an independent tester (a model), on the fixes to reading input: `derived_order_compares_code_points`.
- **Symptom:** `>= 'medium'` selected 1,012 rows, not 2,028.
- **Cause:** Only a direct `cut` was ordered, and `group` returned plain text.
- **Fix:** All three keep the order of bands and of ordered columns.
- **Cost:** `<` on a new group's name, or on a filled label outside the order, is refused.
- **Test:** `tests/model/test_text_labels.py`.

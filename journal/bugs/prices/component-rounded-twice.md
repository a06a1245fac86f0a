# An inner fit's column was rounded twice

- **Found by:** an independent tester (a model): `inner_fit_is_rounded_twice`.
- **Showed:** With the scale 0 in an inner fit and 1 in the outer, `predict` rounded 1.46 to 1.5 and then to 2, and the query to 1. Of 3,000 rows, 158 had two prices.
- **Cause:** An inner fit gets the columns as the outer one has converted them.
- **Fix:** Such a pair is refused when it is fitted, and when a saved one is exported. So is a time without a zone inside a fit that declares one.
- **Cost:** The inner fit must be fitted again after such a change of a type.
- **Test:** `test_column_of_a_component_is_not_converted_twice` in `tests/programs/attachments/test_combined_models.py`.

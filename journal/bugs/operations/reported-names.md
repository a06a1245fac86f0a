# Two names in reports were misleading

- **Found by:** independent testers (models), on connectors and on the operator's tools, as leads.
- **Symptom:** In `tables --per-value`, a column named `Intercept` shared the base's table. After an upgrade, a new fit
  listed each decomposed label as added and removed.
- **Cause:** The table took the column's name, and levels were compared by code point.
- **Fix:** The table is `Q('Intercept')`, and levels match in either Unicode form.
- **Cost:** Not measured.
- **Test:** `tests/results/test_table_names.py`, `tests/programs/refit/test_refit.py::test_unicode_form_is_no_change_of_a_level`.

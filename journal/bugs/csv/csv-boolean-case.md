# `predict` took a CSV's `TRUE` for false

- **Found by:** an independent tester (a model), on connectors, as a lead.
- **Symptom:** With a boolean partition that is read as text, `I(flag == 'true')` was 0 for `TRUE`.
- **Cause:** Cells matched labels only in their case.
- **Fix:** A boolean matches a factor's level in any case. If the fit only compares the column, its rows may have had
  `TRUE` as another label, so the cell is refused.
- **Cost:** Not measured.
- **Test:** `tests/tabular/test_csv_boolean_labels.py`.

# Text became a formula after another delimiter

- **Found by:** an independent tester (a model): `csv_output_has_formula_after_semicolon`.
- **Showed:** `x;=1+1;` ran when the output was opened with `;`.
- **Cause:** Quotes protect a cell only under the file's own delimiter.
- **Fix:** An apostrophe follows each other delimiter or line break that precedes a formula. Numbers, as in `(-5, -1]`, stay.
- **Cost:** Such text is changed in the output. `predict` reads it back as the label.
- **Test:** `tests/tabular/test_spreadsheet_files.py`.

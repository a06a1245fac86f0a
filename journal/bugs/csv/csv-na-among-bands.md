# R's `NA` among bands became a label

- **Found by:** an independent tester (a model), on the fixes to reading input: `csv_na_among_r_bands_is_a_label`.
- **Symptom:** A level `NA` beside `(17,25]`.
- **Cause:** Labels with commas need quotes, so they did not show that the writer quotes all text.
- **Fix:** A wholly quoted header shows it. One quoted name was tried first, and misread a label `None`.
- **Cost:** Not measured.
- **Test:** `tests/tabular/test_table_files.py`.

# `tables` wrote control sequences to a terminal

- **Found by:** An independent tester (a model), on stress and access. Scripts:
  `tables_writes_escape_sequences_to_terminal`.
- **Showed:** A label erased the previous line.
- **Cause:** The CSV bypassed the escaping of other output.
- **Fix:** `print_csv` escapes it on a terminal.
- **Cost:** None.
- **Test:** `tests/end_to_end/columns/test_odd_values.py`.

# A spreadsheet took the other side of a step

- **Found by:** an independent tester (a model): `spreadsheet_lookup_takes_other_side_of_step`.
- **Showed:** In LibreOffice Calc, a driver of 25 got 1.116 instead of 2.364.
- **Cause:** The two rows were adjacent floats, which a spreadsheet compares as equal.
- **Fix:** In the workbook, the row with the longer number moves away by one unit of the 14th digit.
- **Cost:** An engine that reads the workbook with full precision interpolates within that last unit.
- **Test:** `tests/results/export/test_workbook_rules.py`.

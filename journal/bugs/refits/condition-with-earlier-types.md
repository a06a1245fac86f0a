# Two fits were compared on different rows after a column's zone had changed

- **Found by:** an independent tester (a model), as a lead.
- **Showed:** With a window of dates in `where`, both fits selected equally many rows, and each row was compared with another one.
- **Cause:** The previous fit evaluated the new `where` with its own column types, and only the numbers of rows were compared.
- **Fix:** A column from which the previous fit does not predict gets its new type. For any other, the selected rows are compared, and the limits count as broken if they differ.
- **Cost:** Only if the types differ: the conditions are evaluated once more.
- **Test:** `programs/refit/test_changed_selection.py`.

# Quoted CSV took 50 times its size in memory

- **Found by:** an independent tester (a model), on the fixes to reading input: `quoted_csv_exhausts_memory`.
- **Symptom:** 3.5 GB for 73 MB.
- **Cause:** `re.sub` held a piece for each cell until the end.
- **Fix:** The cells are written to a buffer one by one.
- **Cost:** The loop over quoted cells is still in Python.
- **Test:** `tests/tabular/test_table_files.py`.

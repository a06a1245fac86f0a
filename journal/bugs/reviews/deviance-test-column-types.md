# `compare` tested fits that read a column differently

- **Found by:** An independent tester (a model), on clients. Script: `deviance_test_ignores_column_types`.
- **Showed:** After a commit declared a time zone, pure noise had a deviance change of 153.
- **Cause:** Equal expressions counted as equal columns, whatever the types.
- **Fix:** A test needs the same kind, zone and order of every column that both fits read. A pure premium, which read
  the severity model's columns in the frequency model's zone, now refuses such a pair.
- **Cost:** Not measured.
- **Test:** `tests/results/test_deviance_test.py`.

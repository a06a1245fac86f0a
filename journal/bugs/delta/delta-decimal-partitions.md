# Long decimal partition values of a Delta table merged

- **Found by:** An independent tester (a model), on outside formats, as a lead.
- **Scripts:** None.
- **Symptom:** 0.100000000000000001 and 0.100000000000000002 became one value.
- **Cause:** Fractions are formatted through `float`.
- **Fix:** A commit refuses two values that round alike, on any workers. They still cannot be read apart: exact text
  would change the identities of committed blocks. Refusing every long value on the worker made harmless tables and
  their snapshots unreadable.
- **Rejected:** Exact text only for values that collide. The first value may be committed before the second arrives, so its
  identity would change then, and again when the second is deleted. A worker cannot see another table's values, and
  0.4.0 has committed such pairs.
- **Cost:** Such a table must be partitioned by text.
- **Test:** `tests/coordinator/test_scanned_commits.py`.

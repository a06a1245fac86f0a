# The number 1.0 got the fallback of a 0.4.0 fit

- **Found by:** an independent tester (a model), on fits.
- **Symptom:** With the directories `x=1.0`, `x=2.5` and `x=unknown`, `predict` read 1.0 as the unknown label `1`.
- **Cause:** One label in canonical spelling allowed the conversion of every number.
- **Fix:** `ColumnType.ambiguous_texts` lists the values that the fit has only in another spelling, and those are
  refused. 2.5 still converts.
- **Cost:** Such a column must be passed as text, as for a new fit.
- **Test:** `tests/compatibility/test_legacy_columns.py`, `tests/end_to_end/earlier_releases/test_directory_values.py`.

# A fourth column of a large lookup table made a fit far slower

- **Found by:** an independent tester (a model).
- **Showed:** `fourth_lookup_column_slows_fit.py`: with a table of a million keys, four columns took over ten times the worker's CPU time of two.
- **Cause:** The cache of unpacked columns counted keys, and had room for three such columns. Each batch visits all of them in turn, so each evicted the next.
- **Fix:** It counts bytes, up to 256 MiB. A column with up to 255 distinct values takes 1 or 2 MB, so all 99 of a table fit. A column no longer has its own copy of the sorted keys, or of an array of over 2²⁰ entries,
  and no longer keeps its table's index alive outside that index's cache.
- **Cost:** Integer keys whose range exceeds 2²⁰ need a second gather, which was not timed. The indices of five tables with a million keys fit, instead of two. A formula with six such tables would be slow in the same way.
- **Test:** `tests/programs/attachments/test_lookup_tables.py::test_four_columns_of_the_largest_table_are_unpacked_once`.

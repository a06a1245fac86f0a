# A rewritten segment kept values of erased rows

- **Found by** an independent tester (a model): `erased_label_stays_in_disk_cache`.
- **Showed:** A label that only the erased file had was in the new segment's sparse buffer.
- **Cause:** The kept rows of the sparse table inherited their dictionaries, and each column's type was a copy of its first row.
- **Fix:** `drop_unused_values` clears dictionaries and null rows when a source is dropped, and the row of a type has a constant.
- **Cost:** One more pass over the sparse rows of a segment that drops or replaces a source. It was not timed.
- **Test:** `tests/segments/test_compaction.py`, `test_no_value_of_a_dropped_source_remains`.

# Partition columns lost what pandas recorded of a categorical

- **Found by:** an independent tester (a model), on the fixes to reading input:
  `ordered_partition_compares_code_points`, `categorical_partition_none_becomes_null`.
- **Symptom:** `>= 'medium'` used code points, and the category `None` became null.
- **Cause:** The metadata of a categorical was used only for stored columns and numbers.
- **Fix:** No category is null. An ordered one has an unstored order, unless its labels are padded periods or numbers.
  Its levels stay sorted, as before.
- **Cost:** `<` on such a column is refused until its order is declared.
- **Test:** `tests/blocks/metadata/test_writer_metadata.py`.

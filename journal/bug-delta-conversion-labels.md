# A conversion to Delta changed the labels of a text partition

- **Found by:** An independent tester (a model), on the clients and connectors.
- **Script:** `delta_conversion_drops_leading_zeros`.
- **Symptom:** After a conversion in place with `month INT`, the text `01` was read as `1`, and `month >= '02'` selected
  240,000 rows for 220,000.
- **Cause:** Any partition value converted to text, although a Delta table's has a type and has lost its spelling.
- **Fix:** A typed Delta partition is refused as `column_type` in a text column that has such spellings. After a
  declaration of the type, only a file that replaces a committed one is.
- **Open:** The converted files have other identities, so an earlier snapshot is refused as `unreachable_blocks`. A file
  would have to serve two blocks; that was not tried.
- **Cost:** One commit needs `--column-type`. Speed was not measured.
- **Test:** `tests/coordinator/test_delta_conversions.py`.

# A conversion to Delta changed the labels of a text partition

- **Found by:** An independent tester (a model), on the clients and connectors.
- **Script:** `delta_conversion_drops_leading_zeros`.
- **Symptom:** After a conversion in place with `month INT`, the text `01` was read as `1`, and `month >= '02'` selected
  240,000 rows for 220,000.
- **Cause:** Any partition value converted to text, although a Delta table's has a type and has lost its spelling.
- **Fix:** A typed Delta partition is refused as `column_type` in a text column that has such spellings. After a
  declaration of the type, only a file that replaces a committed one is.
- **Earlier snapshots:** The converted files have other identities, so those were refused as `unreachable_blocks`. A file
  whose directories spell its values differently from the log now also serves that block, which is never live.
- **Cost:** One commit needs `--column-type`. Each such file, as in most tables with timestamp partitions, is hashed twice
  and has two entries in the inventory. Speed was not measured.
- **Test:** `tests/coordinator/test_delta_conversions.py`.

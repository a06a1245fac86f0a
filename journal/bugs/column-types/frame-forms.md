# Some forms of a frame lost a column's type

- **Found by:** an independent tester (a model), on clients and connectors: `dict_frame_drops_categoricals`,
  `extract_compares_ordered_partition_by_code_point`, `predict_refuses_row_with_interval`, `documented_extract_changes_partition_types`.
- **Shown:** A dictionary of series gave a categorical a slope, an extract compared an ordered partition by code point, and one
  row with a band was refused.
- **Cause:** Only a `DataFrame` had its categoricals listed. The manual also overstated which types Arrow infers.
- **Fix:** Every pandas column keeps its categories. Text that pandas wrote as ordered refuses `<` as a partition does. The manual
  passes the partition schema.
- **Cost:** `<` also refuses an ordered column that Arrow has cast to text, until its schema metadata is dropped.
- **Test:** `tests/notebook/test_frame_types.py`.

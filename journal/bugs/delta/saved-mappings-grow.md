# Each commit saved a Delta table's column mapping again

- **Found by:** an independent tester (a model), in the fix for [earlier snapshots](../copies/delta-snapshot-needs-state.md): `column_mapping_grows_with_each_commit`.
- **Showed:** With 200 columns, the dataset's record and each scan grew by 5.7 kB for each commit.
- **Cause:** Mappings were compared by their bytes, which had deltalake's random order of keys, comments and an identity column's counter.
- **Fix:** A mapping has sorted keys, and only the metadata that affects a block. A worker also names the saved mappings that another extends, and the commit deletes those.
- **Cost:** Each scan still has one mapping, and one more for each committed rename or drop.
- **Test:** `test_new_comments_and_columns_add_no_saved_mapping`.

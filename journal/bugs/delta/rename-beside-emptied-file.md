# A rename was refused after a deletion vector had emptied a file

- **Symptom:** On a worker's disk, the commit of a renamed column was refused until `--table` was passed.
- **Cause:** The resolver recognizes a block's earlier view by looking it up among the committed blocks. It used the block's id, but an empty
  block's identity also has its path.
- **Fix:** It looks up the identity.
- **Test:** `test_a_rename_after_a_vector_has_deleted_a_whole_file`.

# A writer moved an archive's files through a link

- **Found by:** an independent tester (a model): `writer_empties_linked_partition`.
- **Showed:** `remove_files` of a linked partition moved the archive's own file to `_retained/`, where `block vacuum` deleted it.
- **Cause:** Only the last component of a path was tested for a link.
- **Fix:** A writer retains a new link to each such file, and deletes the directory's link. A removal of only some of its files,
  or a new file in it, is refused before any change.
- **Cost:** A producer can no longer append to a linked directory with `write_table`.
- **Test:** `tests/producer/test_writer.py`.

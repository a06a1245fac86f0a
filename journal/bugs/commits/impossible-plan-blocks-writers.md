# A plan that could not be completed blocked every writer

- **Found by:** an independent tester (a model): `failed_close_blocks_every_writer`.
- **Showed:** A partition value of 260 bytes left the old files retained, and every later writer failed.
- **Cause:** The plan was saved before anything showed that its renames were possible.
- **Fix:** `producer/renames.py` checks the lengths of names and paths, permissions, file systems and conflicts between files and
  directories first. The checks of permissions and of a second file system have no test, because they need another user or a
  mount.
- **Cost:** None measured. An impossible plan that 0.6.0 has saved still blocks its directory until its `pending.json` is deleted
  and the retained files are moved back.
- **Test:** `tests/producer/test_writer.py`.

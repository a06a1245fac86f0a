# Position deletes were matched by their partition and their bounds

- **Found by** an independent tester (a model): `iceberg_inverted_delete_bounds`, `iceberg_many_delete_files_disconnect_worker`.
- **Showed:** Inverted bounds kept 2,000 deleted rows. With 1,000 data files and 800 delete files, the worker was disconnected again and again.
- **Cause:** Each data file got every delete file that the optional bounds did not exclude, and all were sent in one message.
- **Fix:** The lister reads the paths in each delete file, unless its entry names exactly one live data file. A listing that would still exceed a worker's message is refused with its limit.
- **Cost:** The lister downloads such a delete file once, and again after its restart.
- **Test:** `tests/shared/test_iceberg_tables.py`.

# Rare flags counted neither for a table's width nor for a part's size

- **Found by:** an independent tester (a model).
- **Showed:** The first commit of 9 million rows with 500 boolean columns, each true in 1% of the rows, took 5,812 MiB.
- **Cause:** `choose_columns` ignored mostly zero columns, although a flag becomes a key. `_compute_part_size` counted one bit for each, and `pack_records` then held one byte.
- **Fix:** A table is also wide if its flags and the values of its sparse columns exceed 64 bytes for each row. A part's size counts the unpacked bytes, which matters if models do read the flags.
- **Cost:** The first commit does not pack such a table, so its first fit reads the files, as for any wide table.
- **Test:** `tests/memory/test_segment_builds.py`, the tests of rare values and of many flags.

# An order of over 2,000 categories was dropped

- **Found by** an independent tester (a model): `long_order_is_dropped`.
- **Showed:** `increasing()` took the reverse order, and gave the relativities 1, 1, 1.
- **Cause:** Such a dictionary is not kept, and the column was not marked as having an unknown order.
- **Fix:** It is marked, so a model that needs the order must state it. A wide factor needs no stated reference.
- **Cost:** Such a factor needs `levels`, a reference or a declared order. A file that 0.6.0 has scanned keeps its saved description, since a new format of those records would lose the views of vacuumed vectors.
- **Test:** `tests/blocks/metadata/test_writer_metadata.py`.

# An order of over 2,000 categories was dropped

- **Found by** an independent tester (a model): `long_order_is_dropped`.
- **Showed:** `increasing()` took the reverse order, and gave the relativities 1, 1, 1.
- **Cause:** Such a dictionary is not kept, and the column was not marked as having an unknown order.
- **Fix:** It is marked, so a model that needs the order must state it. A wide factor needs no stated reference.
  A worker completes each record that 0.6.0 has saved from the file's footer, without hashing it again. A schema that 0.6.0 has committed lacks the mark too,
  so a new monotonic or fused term of text without an order asks the files.
- **Cost:** Such a factor needs `levels`, a reference or a declared order. The first scan after the upgrade reads each footer once, and such a term's first fit has one more exchange, which decodes nothing.
- **Test:** `tests/blocks/metadata/test_writer_metadata.py`.

# A truncated delivery file was committed

- **Found by:** an independent tester (a model): `k17_truncated_full_list_removes_files`.
- **Showed:** 60,000 of 100,000 rows were published.
- **Cause:** Both signs of a complete file were optional.
- **Fix:** A file needs its end line or a `row_count`.
- **Cost:** A producer that wrote neither must add one line.
- **Test:** `tests/protocol/test_delivery_files.py`.

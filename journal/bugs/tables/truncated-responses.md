# A truncated response counted as the whole object

- **Found by** an independent tester (a model): `s3_truncated_delta_log_drops_rows`, `s3_truncated_delta_log_blocks_commits`, `s3_truncated_download_refuses_job`.
- **Showed:** A fit had 12,000 of 24,000 rows, every later commit was refused, or an intact object was called overwritten.
- **Cause:** Only botocore compared the bytes with a length, and only with that of the response. The copy of a log was kept for all later listings.
- **Fix:** `Storage.open_object` counts the bytes of every read, also of manifests, delete files and ranges. A HEAD request settles a length that is absent or not the listed one. The check of a truncated log also knows Spark's metrics of `MERGE`, `UPDATE` and `DELETE`; it refuses none of the 328 versions in deltalake's test tables.
- **Cost:** One HEAD request for each new Iceberg snapshot, and for each response without a length.
- **Test:** `tests/shared/test_object_reads.py`, `tests/blocks/delta/test_delta_logs.py`.

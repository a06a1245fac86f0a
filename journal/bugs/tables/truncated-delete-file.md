# A truncated response for a delete file refused a job

- **Found by** an independent tester (a model): `s3_truncated_delete_file_refuses_job`.
- **Showed:** One truncated response with a matching `Content-Length` gave `unreadable_block` instead of a delay.
- **Cause:** Position delete files and Iceberg metadata files were read without an expected size, so [the check of the length](truncated-responses.md) trusted the response.
- **Fix:** A HEAD request gives the expected size of each, also of a metadata file that a catalog reads.
- **Cost:** One HEAD request for each read of such a file.
- **Test:** `tests/shared/test_object_reads.py`.

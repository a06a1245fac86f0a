# An expired token was never renewed

- **Found by** an independent tester (a model): `s3_expired_token_is_never_renewed`.
- **Showed:** Every commit of a metadata file in S3 was refused until the worker restarted.
- **Cause:** The response to a HEAD request has only the status 400, which did not count as a rejection.
- **Fix:** It does, so the next request reads the profile again.
- **Cost:** Any other 400 of a HEAD request is reported as a rejection of the credentials too.
- **Test:** `tests/shared/test_object_reads.py`.

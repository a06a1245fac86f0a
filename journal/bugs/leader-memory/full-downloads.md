# Downloads of full results were charged as compact ones

- **Found by:** An independent tester (a model): `full_manifest_downloads_exhaust_leader`.
- **Showed:** 200 slow downloads of 7.3 MB took the leader to 2,200 MiB. They now take it from 412 to 458.
- **Cause:** The reservation had the size of the saved form, and ended after 30 s. Each client had its own copy, and a buffer of 4 MiB.
- **Fix:** The full form is charged for its blocks, once for all of its clients, until it has been sent in chunks of 256 KiB. Stalled clients lose their copy if another request waits.
- **Cost:** Slow clients of many different results can delay other downloads.
- **Test:** `tests/memory/test_downloads.py`.

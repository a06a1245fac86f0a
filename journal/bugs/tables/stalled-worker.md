# A worker without the store gave up one file at a time

- **Found by** an independent tester (a model): `s3_stalled_worker_stops_job`.
- **Showed:** After 180 s, 3 of its 40 files had moved, and the job was still running.
- **Cause:** Only the file of each failed read was given up, after its own timeouts.
- **Fix:** If that file cannot be loaded again either, the worker gives up all files of which it has no copy. The job took 74 s.
- **Cost:** After an outage of the whole store during a job, the files without a copy are read and hashed again.
- **Test:** `tests/shared/test_object_reads.py`.

# A new worker's copy of a replaced Delta table counted as a shard

- **Found by:** The Delta generator, once workers joined during a history.
- **Scripts:** None.
- **Symptom:** A snapshot had the rows of a rebuilt table and of its original, in up to 62 of 750 histories.
- **Cause:** A new worker's copy was related to a committed version only through another copy of that version.
- **Fix:** It also belongs to a version that an answering worker has rebuilt. A saved version has hashes of the last 8 table
  ids that it replaced, and a new copy of one is outdated.
- **Limit:** If the logs have no common version left, `--reinstate` accepts the copy as a diverged table.
- **Cost:** One field of format 4, of up to 40 bytes for each worker. A new shard that has the id of a replaced table needs
  `--reinstate` and a stated result once.
- **Test:** `test_lagging_copy_on_a_new_worker_is_no_shard`.

# A large result held up urgent jobs and the event loop

- **Found by:** `benchmarks/leader_memory.py`, and reading.
- **Showed:** Stalls above 1 s, and slow urgent fits, while the result of a fit with 2,000 parameters was saved.
- **Cause:** The result held the lock of the dataset's assignment log while it was encoded, and the store's lock while it was compressed. Its checksum decoded 4 million numbers in one call, which holds the interpreter lock.
  An urgent job's steps also queued behind those of all other jobs.
- **Fix:** A fit of 1,000 parameters or more starts an assignment log of its own, unless it is a refit. Results are compressed before the store's lock is taken, and matrices are decoded by rows. A step waits behind one step of each other priority.
- **Cost:** One checkpoint of the assignments for each such fit, about 1.5 bytes for each block. The write of the result still holds the store's lock.
- **Test:** `tests/memory/test_leader_queue.py`, `tests/results/test_checksums.py` and `tests/coordinator/test_foreground.py`.

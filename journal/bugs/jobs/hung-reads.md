# One hung read blocked other datasets

- **Found by:** An independent tester (a model), on stress and access. Scripts: `hung_dataset_blocks_worker_start`,
  `hung_read_blocks_other_dataset`, `hung_state_read_blocks_all_commits`.
- **Showed:** A worker never connected, a fit waited 119 s, and a commit had no response.
- **Cause:** The first scans and the read of saved hashes had no timeout, and a task kept its core while it read.
- **Fix:** A worker connects after a first scan has stalled for 10 s, and deletes no cached column until that scan ends.
  A state file is a miss after 30 s, under a lock of its dataset. A task gives up its core after 3 s in one read.
- **Cost:** Not measured.
- **Test:** `tests/worker/test_fault_isolation.py`.

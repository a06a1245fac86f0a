# The last scan of a dead worker made a refusal `unreadable_block`

- **Found by:** `test_promises_hold_under_faults[1-1-none-False]`, on a loaded machine.
- **Showed:** Five jobs were refused with "it is not an unencrypted Parquet file. Replace it, delete it", although no worker had a damaged copy during any of them.
  The refusal itself was due, since a restatement had replaced the file. Its code should have been `unreachable_blocks`.
- **Cause:** A worker scanned a file during the 9 ms in which it was overwritten, and was killed 20 ms later. The leader keeps an absent worker's last inventory, and the reason
  of a delay listed the problems of all inventories, however old. Queued jobs took that reason from delayed ones. Release 0.6.0 has the same rule, so the shared scans did not introduce it.
- **Fix:** A file's problem counts only if its worker has answered the job's scan and is responsive, so that the rescans of each second keep it current. The reason is built again when those workers change.
- **Cost:** While the only worker with a damaged copy is down, the code is `unreachable_blocks`. Both codes are retryable. Each tick visits the scanned workers for each delayed job that runs.
- **Test:** `test_problem_in_the_last_scan_of_an_absent_worker_is_no_damaged_file` and `test_damaged_file_is_reported_again_when_its_worker_returns` in `tests/coordinator/core/test_delay_reasons.py`.

# A refit passed over a delivery while its worker scanned it

- **Found by:** an independent tester (a model), on histories.
- **Script:** `busy_scan_hides_uncommitted_delivery`.
- **Showed:** a refit completed with 200,000 of 5,000,000 rows.
- **Cause:** a job stopped waiting for a scan as soon as one probe of that worker was late.
- **Fix:** an exchange with a worker's sums waits for its scan while it is late. If it is silent or has disconnected,
  the job is delayed until a sample of those rows has a holder that has answered the scan. The first fix missed a disconnection
  and a pause of all replicas (`restart_during_scan_hides_delivery`, from another independent tester, a model).
- **Cost:** a replica that pauses between its contribution and its scan holds up a job until it is silent.
- **Test:** `test_job_waits_for_the_scan_of_a_contributor_that_pauses`, `test_job_waits_for_the_scan_of_a_contributor_that_disconnects`.

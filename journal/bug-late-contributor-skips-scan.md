# A refit passed over a delivery while its worker scanned it

- **Found by:** an independent tester (a model), on histories.
- **Script:** `busy_scan_hides_uncommitted_delivery`.
- **Showed:** a refit completed with 200,000 of 5,000,000 rows.
- **Cause:** a job stopped waiting for a scan as soon as one probe of that worker was late.
- **Fix:** an exchange with a worker's sums waits for its scan while it is late. If it is silent, the job is delayed only
  if a sample of those rows has no other holder, as it would have been by an earlier pause.
- **Limit:** a worker that disconnects after its last contribution is not checked, like any worker that is down.
- **Cost:** a replica that pauses between its contribution and its scan holds up a job until it is silent.
- **Test:** `test_job_waits_for_the_scan_of_a_contributor_that_pauses`.

# Repeated requests used up the reserve of a full store

- **Found by:** An independent tester (a model), on the fixes for repeated requests.
- **Script:** `repeated_key_exhausts_store_reserve`.
- **Symptom:** `delete` and the next election failed on a full etcd.
- **Cause:** Each new `request_id` of a repeated key or a refused commit was saved in the reserve.
- **Fix:** A leader saves at most 32 consecutive ones there. Later requests get the full store's error.
- **Cost:** Those requests fail until space is freed.
- **Test:** `test_repeated_requests_leave_the_reserve_of_a_full_store`.
- **Later fix** (`repeated_key_fails_in_full_store`): Further ids of an unfinished job stay in memory, and one marker for
  the job is saved. A later leader then starts no other job with that key until the first is deleted. Refused commits and
  final jobs keep the limit. The test is `test_unsaved_request_id_never_restarts_a_cancelled_job`.

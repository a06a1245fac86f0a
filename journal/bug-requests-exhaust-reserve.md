# Repeated requests used up the reserve of a full store

- **Found by:** An independent tester (a model), on the fixes for repeated requests.
- **Script:** `repeated_key_exhausts_store_reserve`.
- **Symptom:** `delete` and the next election failed on a full etcd.
- **Cause:** Each new `request_id` of a repeated key or a refused commit was saved in the reserve.
- **Fix:** A leader saves at most 32 consecutive ones there. Later requests get the full store's error.
- **Cost:** Those requests fail until space is freed.
- **Test:** `test_repeated_requests_leave_the_reserve_of_a_full_store`.

# The manual understated what a full store answers for a repeated key

- **Found by:** A review of the promises of 0.6.0, from the manual.
- **Showed:** The manual said that the 33rd repetition of a key gets `store_full`. It does not: an unfinished job is returned 100 times, and a complete one needs no write. The manual is corrected.
- **What remains:** Beyond the reserve, a request that would be refused gets `store_full`, which is true. And after a change of leader, the key of a repeated job that did not complete gets `409 conflict`.
- **Cause:** A full store cannot record an unbounded number of requests. The next leader then has the same records for a delayed duplicate, which must not start a cancelled job again, and for a new request, which should.
  So it asks for the intent: delete the job, or use a new key. A filter of fixed size would still need a write for each request, which uses up etcd's reserve.
- **Test:** `test_full_store_returns_an_unfinished_job_for_any_number_of_repeats` and `test_unsaved_request_id_never_restarts_a_cancelled_job` in `tests/coordinator/jobs/test_repeated_requests.py`.

# The store forgot requests whose duplicates could still arrive

- **Found by:** An independent tester (a model), on the fixes for Delta tables and jobs.
- **Scripts:** `retry_duplicate_restarts_cancelled_refit`; none for the refusals.
- **Symptom:** The delayed duplicate of a second request with a job's key started the cancelled job again, with its
  commit. That of a refused commit committed after 256 later refusals, or after a restart if the store was full.
- **Cause:** A job had only its first `request_id`, the ring buffer overwrote refusals, and a failed write was ignored.
- **Fix:** Each further `request_id` is saved before the reply, until the job is deleted. A refusal keeps the digests of
  those that it overwrites, and their duplicates get `409 conflict`. A full store saves both in its reserve, and answers
  `507 store_full` if that is exhausted too.
- **Cost:** One write for a repeated key whose job is not complete, and 9 bytes for each refusal, which are never freed.
- **Test:** `tests/coordinator/jobs/test_repeated_requests.py`.

# A replacement worker stayed outside the quorum

- **Found by:** an independent tester (a model): `replacement_worker_is_outside_the_quorum`.
- **Showed:** After a replacement and the crash of the other worker, a fit got `too_few_workers`, although the replacement had all rows.
- **Cause:** A scan that met only a temporary file made the worker a member without committed files, and no later scan examined a member.
- **Fix:** Each new inventory of such a member is examined, and a committed file makes it a committed member.
- **Cost:** One more write for each such worker.
- **Test:** `tests/coordinator/jobs/test_repeated_requests.py`.

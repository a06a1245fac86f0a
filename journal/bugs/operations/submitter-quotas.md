# One token could fill the queue or the leader's memory

- **Found by:** An independent tester (a model), on stress and access. Scripts: `submit_token_fills_queue`,
  `large_submissions_exhaust_leader_memory`.
- **Showed:** The nightly refit got 429. Six submissions of 8 MB took 1,150 MiB.
- **Cause:** One count limited all submitters, and nothing limited decoded sizes.
- **Fix:** `coordinator/access/quotas.py` estimates the decoded size from the JSON's punctuation before decoding, and
  limits count and size for each name, for the role and in all.
- **Cost:** A `submit` token has 500 unfinished jobs instead of 1,000.
- **Test:** `tests/coordinator/jobs/test_job_isolation.py`.

# A job that waited for an output's lock stopped all others

- **Found by** an independent tester (a model): `waiting_overwrite_blocks_all_jobs_after_crashes`.
- **Showed:** After two crashes of the leader, the job ran in isolation, and no fit started.
- **Cause:** That wait did not count as a delay, so the job kept its turn.
- **Fix:** The job is `delayed` after two seconds of it.
- **Cost:** none.
- **Test:** `tests/end_to_end/scoring/test_scoring_faults.py`.

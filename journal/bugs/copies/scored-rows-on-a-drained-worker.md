# A drained or retired worker got the only copy of scored rows

- **Found by** an independent tester (a model): `retired_worker_gets_scored_output` and `drained_worker_gets_scored_output`.
- **Showed:** After "You can stop it", a complete output had 8,000 or all 24,000 of its rows on that worker.
- **Cause:** The planner only preferred other holders, and did not know retirements. A job scored its rows again once, and then published on the draining
  worker.
- **Fix:** `Outputs.list_excluded_workers` names the retired workers, and the draining ones without a saved refusal. A scoring job gives them no task, and
  checks the set again around each write of its record. A drain saves its verdict before it lists the outputs.
- **Cost:** A scoring job is delayed while only such workers have some of its rows. Other jobs are not.
- **Test:** `tests/end_to_end/operations/test_needed_copies.py`, `test_worker_that_may_be_stopped_gets_no_scored_rows`.

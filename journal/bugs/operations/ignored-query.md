# Routes ignored query parameters

- **Found by** an independent tester (a model), on clients: `commit_route_ignores_query_parameters`.
- **Symptom:** `?dry_run=true` committed.
- **Cause:** Few handlers read the query.
- **Fix:** `require_leader` rejects each parameter that its route does not declare.
- **Cost:** not measured.
- **Test:** `tests/end_to_end/jobs/test_result_outcomes.py`.

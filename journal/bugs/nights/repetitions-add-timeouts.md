# The repetitions of a delayed night each waited a whole timeout

- **Found by:** an independent tester (a model): `repeated_calls_add_timeouts`, `repeated_calls_fill_run_limit`.
- **Showed:** Four overlapping calls with `--delay-timeout 10` took 11, 20, 29 and 38 s. After 32 repetitions, the night that replaced the lost file exited with 75.
- **Cause:** A repetition waited for the earlier run, and then submitted its own job with a new timeout. Each counted against the limit of runs.
- **Fix:** A repetition takes the transient refusal of the run that it has awaited, unless it states a longer timeout. Up to 32 repetitions do not count against a new delivery.
- **Cost:** A repetition can end before its own timeout, with exit code 75.
- **Test:** `test_repetitions_share_a_transient_refusal` and `test_repetitions_do_not_keep_out_a_new_delivery` in `tests/coordinator/runs/test_model_jobs.py`.

# A result was judged against an earlier one than the latest published

- **Found by:** an independent tester (a model): `outage_publishes_second_night_without_limits`,
  `outage_skips_limit_against_latest_result`.
- **Showed:** During an outage, a night that halved the rate was published as a first fit. Another was published 8.4% above
  its predecessor.
- **Cause:** A run skipped a delayed earlier run, and nothing compared its previous result again.
- **Fix:** The verdict waits for the earlier run, unless that lacks only replaced files. A fit whose previous result is no
  longer the latest is discarded at the write, and fitted again.
- **Cost:** One more refit for each night that an outage overlaps. A model's first result waits for a delayed earlier run,
  for up to its `delay_timeout`.
- **Test:** `test_nights_that_an_outage_delays_are_judged_in_order` and
  `test_result_is_fitted_again_after_an_acceptance_during_its_job` in `tests/end_to_end/nights/test_run_order.py`.

# The report of an accepted night did not mention the acceptance

- **Found by:** an independent tester (a model), in a browser.
- **Showed:** A red verdict that the fit is beyond its limits, for a published result.
- **Cause:** The report read only the saved fit, whose bytes never change. The acceptance is in the model's history.
- **Fix:** The coordinator passes the history's entry to the report, for the routes of the night and of its job. The page loads the report again when the status changes.
- **Cost:** A report that is made from a file still cannot know of an acceptance.
- **Test:** `test_report_of_an_accepted_night_states_the_acceptance` in `tests/coordinator/dashboard/test_ended_holds.py`.

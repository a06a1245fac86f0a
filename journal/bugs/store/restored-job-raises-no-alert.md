# The refusal of a restored job raised no alert

- **Found by.** An independent tester (a model), on the operator's tools. Script: `restored_job_refusal_raises_no_alert`.
- **Cause.** The job was refused before `run_commit`, which records refused commits.
- **Fix.** That refusal records the failure too, at the cost of one write.
- **Test.** `test_refusal_of_a_restored_job_is_recorded_for_alerts`

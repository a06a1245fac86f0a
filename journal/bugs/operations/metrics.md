# Metrics forgot failures, and reported a leader that served nothing

- **Found by.** An independent tester (a model), on the operator's daily tools.
- **Scripts.** `restart_ends_failure_alerts`, `failure_counters_do_not_start_at_zero`,
  `unconfirmed_store_reports_leader`, `refused_commit_leaves_stale_count`.
- **Symptom.** Alerts ended early or never fired, and `status` kept a stale count.
- **Cause.** Failure times were in memory, their series appeared at the first failure, `fewround_leader` ignored the
  confirmation, and only an accepted commit counted copies.
- **Fix.** The store keeps each dataset's last failure by cause, and every leader exports it with all four counters. The
  gauge needs a confirmed store. A refusal makes a count due.
- **Cost.** One more write for each failure.
- **Test.** `end_to_end/operations/test_alerts.py`

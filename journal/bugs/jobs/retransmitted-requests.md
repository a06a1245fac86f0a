# Retransmitted and delayed requests had a second effect

- **Found by:** An independent tester (a model), on faults around commits.
- **Scripts:** `faults/lost_response_refuses_unchanged_commit`, `faults/retire_after_lost_response`,
  `operator/delayed_create_reverts_key`, `operator/delayed_retire_drops_returned_member`.
- **Symptom:** After a lost response, a commit without changes got `reused_key`, and `dataset retire` got `not_found`.
  By reading: a delayed duplicate could commit after a refusal, restart a cancelled job, undo a later `--key`, or
  retire a worker that had returned.
- **Cause:** The coordinator could not tell a retransmission from a new call, and two requests had no precondition.
- **Fix:** Commits and submissions have a `request_id`. A change of the key states `key_version`, and the retirement
  of a silent worker `if_silent`. The client accepts `not_found` for a worker that was a member. The latest refused
  commits are [stored](../commits/refused-commit-after-restart.md); after that, a duplicate still needs its parent and every rule.
- **Cost:** One more request for `dataset create --key`, and one more scan for `dataset retire`. Not measured.
- **Test:** `tests/coordinator/jobs/test_repeated_requests.py` and `tests/client/test_preconditions.py`.

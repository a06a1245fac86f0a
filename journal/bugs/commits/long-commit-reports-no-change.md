# A commit of over 30 s was reported as unchanged

- **Found by.** An independent tester (a model), on recorded histories. Script: `long_commit_reports_no_change`.
- **Cause.** The client retransmitted the request, and got the outcome of a repeated key, which has no changes.
- **Fix.** The leader keeps the outcomes of its last four commits by `request_id`.
- **After a change of leader.** The snapshot records the `request_id`, and the outcome is computed from it and its
  predecessor. It lacks what only the scan showed, such as `tombstoned` and `silent_workers`.
- **Worker-local paths.** That outcome paired replaced files by path, so it confused workers (`retransmission_mispairs_local_files`).
  It now pairs them by location (`test_new_leader_reports_worker_local_replacements`).
- **Cost.** The memory of those outcomes; not measured.
- **Test.** `test_retransmitted_commit_reports_its_changes` and `test_new_leader_reports_the_changes_of_a_retransmitted_commit`

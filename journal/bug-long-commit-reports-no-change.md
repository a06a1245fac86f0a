# A commit of over 30 s was reported as unchanged

- **Found by.** An independent tester (a model), on recorded histories. Script: `long_commit_reports_no_change`.
- **Cause.** The client retransmitted the request, and got the outcome of a repeated key, which has no changes.
- **Fix.** The leader keeps the outcomes of its last four commits by `request_id`.
- **Remains.** After a change of leader, a retransmission gets the right snapshot with the status `unchanged`.
- **Cost.** The memory of those outcomes; not measured.
- **Test.** `test_retransmitted_commit_reports_its_changes`

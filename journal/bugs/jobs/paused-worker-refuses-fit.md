# A file that arrives during a worker's pause refuses an earlier fit (open)

- **Found by:** An independent tester (a model), on Delta tables and repeated requests. Scripts: `paused_worker_refuses_earlier_fit`.
- **Showed:** `uncommitted_changes` named a file that arrived after the submission.
- **Cause:** The leader assumes that a worker receives a scan when it is sent.
- **Tried:** A second scan of such a worker related its clock to the submission. That was undone, since a tester's
  `paused_worker_hides_uncommitted_delivery` then got a fit of outdated rows: a copy that began before the submission and
  ended after it has the change time of a later file. The time of the late reply is no better, as the reply may have been
  delayed instead of the request.
- **Test:** `test_paused_worker_is_not_checked_for_files_that_follow_the_job`, an expected failure.

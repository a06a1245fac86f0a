# A scoring job waits for a worker that stopped during the rename

- **Found by:** A review of the promises of 0.6.0. It is open.
- **Showed:** The job is delayed and then refused, although replicas have the worker's rows, and one reachable holder should be enough.
- **Cause:** Two histories leave the leader the same evidence, a request to publish without a reply. In one, the worker ended just before its rename, and the output lacks its rows until replicas score them.
  In the other, it ended just after, and replicas would add those rows a second time. Only its disk differs, which the leader cannot read, but the user's readers can.
- **Tried, on paper:** A further acknowledgement only moves the last unobserved step. A lease cannot hide the files of a process that has ended. A published list of files would work, but a reader's glob would then
  [read lost attempts](../../scoring-in-place.md#options-that-lost). So the job waits rather than give wrong rows.
- **Remedy:** Score into another name, which needs only the replicas. The window is the time from the worker's prepared files to its rename.
- **Test:** The expected failure `test_replicas_score_the_rows_of_a_worker_that_ends_before_its_rename` in `tests/end_to_end/scoring/test_scoring_faults.py`.

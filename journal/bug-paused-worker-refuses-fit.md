# A file that arrived during a worker's pause refused an earlier fit

- **Found by:** An independent tester (a model), on Delta tables and repeated requests. Scripts: `paused_worker_refuses_earlier_fit`.
- **Showed:** `uncommitted_changes` named a file that arrived after the submission.
- **Cause:** The leader assumed that a worker receives a scan when it is sent.
- **Fix:** If only workers that were unresponsive for over 1 s since the request would refuse the job, they scan again.
  That reply relates their clocks to the submission, as for a worker that reconnects. Without it, the refusal stands.
- **Tried:** Using the time of the late reply was rejected: if the reply was delayed instead of the request, files that
  preceded the job would pass.
- **Cost:** One more scan before such a refusal; not measured.
- **Test:** `tests/coordinator/test_core.py`.

# A task with few clusters exposes its buckets (open)

- **Found by:** The review of this journal.
- **Showed:** Projecting one worker's reply on that of a worker with one cluster gives the size of that cluster's score
  on the first worker.
- **Cause:** All replies share one rotation, which they need in order to add up. With no more clusters than parameters,
  a reply spans the directions of its buckets. More buckets make it likelier that a bucket is one cluster.
- **Fix:** Not fixed, and no fix was implemented. Noise would end the exact errors of few clusters. Masks that cancel in
  the total need a second exchange that one worker answers for all tasks. Even then, the score of each round would show
  the sums of a task with one cluster. By arithmetic, noise that hides a bucket beside a worker with ten clusters has
  the variance of about 10,000 clusters, which would break the 1% for every smaller level.
- **No fix is possible** against the coordinator, which chooses the blocks of each exchange. Let A have one cluster with the
  score a, and let B's rows of it have the score b. A worker cannot tell a fit of A, of B or of both from a probe, so each must
  yield its sum S of outer products. Then S(A) = aa', and S(A and B) − S(A) − S(B) = ab' + ba', which gives b up to a
  common sign. Masks would protect only against someone who reads the replies and sends no request.
- **Cost:** None.
- **Test:** `test_reply_of_one_cluster_does_not_expose_its_score_on_another_worker`, expected to fail.

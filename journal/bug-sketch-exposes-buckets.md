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
- **Cost:** None.
- **Test:** `test_reply_of_one_cluster_does_not_expose_its_score_on_another_worker`, expected to fail.

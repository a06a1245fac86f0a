# The night of 0.7.0 on 100 machines

## The questions for real machines

One machine shows a worker's core-seconds, and the leader's time with emulated workers. It cannot hold 40 billion rows, and its processes share one page cache and
have no slow neighbours. Only separate machines can answer these questions:

1. How much faster than in 0.6.0 is a night of one model, and of 50, when it waits for the slowest of 100 workers with 4 GiB each?
2. What does a worker that is down or paused add, when its replicas must take over 400 million rows beside their own?
3. Have a new formula, the first commit, a worker's peak memory or its idle work become worse?

The smallest cluster that answers them has the main job's 40 billion rows on 100 one-core workers, as in [the last measurement](where-time-goes.md#the-method).

# Where the time goes at full size

## The questions for real machines

One machine has shown that a core fits 400 million policy-months in about 1 s. It had 125 GiB of page cache, no replicas and
no other worker to wait for. Only separate machines can answer these questions:

1. Do the gains hold with 4 GiB, real disks, two replicas and the slowest of 100 workers?
2. Which phase of a night takes the time, and are the machines computing or waiting in it?

The smallest cluster that answers them has the main job's 40 billion rows on 100 one-core workers.

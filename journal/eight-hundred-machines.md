# The release on 800 machines

## The questions

A cluster of 800 machines has not run since 0.3.0. One machine can emulate the leader's CPU time for 800 workers, but not these:

1. How long is the tail of 800 real workers? Each has only 50 million rows, so an exchange is mostly a wait for the slowest.
2. Does the leader's link limit a model with 500 parameters, or with 50,000 levels?
3. What do 20 clients see while 1% of the workers fail, and while a zone is cut off with the leader?
4. Does the cluster take 200 billion rows?

The [run on 100 machines](where-time-goes.md) left three questions, which 100 machines answer before this run, and which rehearse its scripts.
Does a worker with 400 million rows stay within 4 GiB from the first commit on? What do 50 models take? What does a failed worker cost a fit?

# Jobs that resume under a new leader

## The problem

In 0.5.0 a new leader ran each job from its start. A lasso path with five folds cost the workers twice its time if the leader was killed late. With a kill every
3 s it failed after the fifth, with the advice to use a smaller model. A rolling restart of the coordinators discarded eight running jobs at each step.

## Options

| Option | Outcome |
|---|---|
| Save the program's state | Not possible: a program is a generator |
| Workers replay their replies, and nothing else | Tried for 0.5.0, and [reverted](restarts.md#a-leaders-failure). One moved file changes a sum's last bits, and with them every later request |
| The leader saves merged replies, and replays the program | Chosen. It makes the later requests equal again, whatever the assignment |
| Saving only after 10 s of work, as first planned | Rejected: the lasso path takes 6 s. The rule is 0.5 s of work, and ten times the write's estimated time |
| The log alone | Not enough, by arithmetic. One exchange of the path takes 2.7 to 3.1 s of 6, so a kill could lose half of the job, and a kill every 3 s would starve it |
| Before SIGTERM takes effect, wait for the running exchanges | Not built. It does nothing for a crash, and a long exchange would delay the stop |
| The log, and workers that keep their tasks and replies for the next leader | Chosen. The workers also compute during the 2 s in which a lease expires |

The last two mechanisms were built together, and were not timed separately. The [manual](../docs/performance.md#restarts-and-slow-nodes) has their figures.

## Details that correctness needed

- **A manifest lists each round's rows.** The log therefore has each assignment, in the format of the results' assignment logs: about 1.5 bytes a block once, and then
  differences. Only the rounds that the result lists are decoded again.
- **A cached reply is logged too.** The first leader may have had the levels from an earlier job. The next has no such cache, and would diverge at its first request.
- **The log only grows.** A batch names the index from which it replaces earlier exchanges, so a divergence needs no deletion. A batch is written in chunks of
  768 KiB, between which a result can be saved, and counts only with its last chunk.
- **A log never makes another write fail.** A write without records used the store's reserve, which a log must not. A full store deletes all logs, and repeats the write.
- **Progress is a maximum.** If it were any saved exchange, a job whose requests differ on each leader, and which then crashes it, would crash them for ever.
- **Ranks begin anew with each leader.** An adopted task kept a late rank, behind which it could have starved. A worker now adds an offset to the new leader's ranks until it is idle.

An exchange that outlasts five leaders still fails its job. The workers' progress within an exchange could count too, which was not built.

## Rolling restarts

A leader took 0.55 to 0.8 s to stop on saturated cores, while it wrote eight logs one after another. They now share their writes; that gain was not timed alone.
The rest of the loss on shared cores is mostly the new process's imports, about 0.35 cores for 6 s.

The first measurements with segments were too noisy to use: without any fault, throughput fell from 2.0 to 1.5 fits a second within a minute. The workers' logs showed
a new small segment every few seconds. Noise in the measured speeds moved files, and each move divided a segment. A speed's smoothing now follows the noise of its samples,
and the controls were then 2.1 to 2.9 fits a second instead of 1.2 to 2.0, in separate runs.

**The rolling restart of workers misses its target of 80%.** With a million rows on each worker, a fit costs 1.08 CPU seconds, and 1.73 while one of 12 is down. Each of 11 peers then has
a second task in every exchange. With 6% to 12% of a worker's rows, it takes 19 to 44 ms, against about 65 for the peer's own. A task's fixed cost is only about 4 ms.
The rest is that a peer keeps the replicas of all owners in one segment, which the kernel scans whole even if a task selects a small share. One segment for each owner would avoid that.

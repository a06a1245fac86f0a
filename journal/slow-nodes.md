# A leader or a worker that is alive, but slow

## The problem

A lease and a heartbeat show that a process lives, not that it keeps up. In 0.5.0, a leader that ran for a tenth of the time left a third of the throughput, and one with 0.3 s
more to etcd left almost none. One such worker among 12 left about 40%. A remedy must not react to a machine that is merely busy.
The [manual](../docs/performance.md#restarts-and-slow-nodes) has the figures of the chosen designs. The rejected options were not built, unless they have numbers.

## A slow leader

| Option | Outcome |
|---|---|
| Resign above a threshold of latency | On a busy machine, or with a slow etcd, every leader would resign |
| Compare the event loops' delays | An idle standby wakes promptly even on an overloaded machine, so it would always look better |
| The delay only triggers a trial, in which leader and standby each compute for 50 ms, three times | Chosen. Both then compete for a core in the same way |

Each measure excludes the process's own CPU time, since a large commit would stall the next leader too. The comparison is of the leader's best trial and the standby's worst, and needs a factor of 4.
A process that was replaced for its speed takes over from no slow leader for a time that doubles. That bounds the changes if leading is itself the cause, as on a saturated link.

The offer of a leader that is cut off from its workers already existed, so the slow leader uses it. A standby's takeover compares the leader's key, which each write changes.
It is now repeated at once while the offer stands, instead of after a new wait of 1.5 s.

## A slow worker

| Option | Outcome |
|---|---|
| Let the measured speeds move its rows | In 0.5.0 that gave 41% in the first 15 s, and 89% in the next 12, in one run. But rows leave only a worker with 10% more than the mean, so spread over 11 peers they need not return |
| Take it out of the plan, and test it with a probe | A probe does not show a slow disk, and its caches would go cold |
| Keep its tasks, and hedge each from the start | Chosen. The existing hedges do it, and the same tasks show its recovery |

The first version used the seconds that a worker reports for a task, against three times the upper quartile of the others. It never reacted: 54% and 65%, with no worker counted as slow.
Two causes were found by reasoning, and fixed together:

- A task's time begins when the worker reads the message, so a pause before that is invisible. The leader now times each task itself, from its assignment or from the worker's previous
  reply. That includes pauses and the network, and excludes the worker's queue. The whole latency would not do: under saturation, a worker that is 10% slower has all of the queue.
- On shared cores the others have only a third of a core, so the ratio is about 3.5, not 10. The factor is now 2.

The leader's clock has ticks of 25 ms, so most short tasks take no time on it. The comparison is therefore with the others' mean, and excesses add up: a worker is slow at 2.5 s.
One task adds at most 1 s, so that a pause or a cold cache is not enough.

A sudden loss of speed no longer changes a worker's measured speed, so its rows stay its own. A worker that was never fast, such as a small machine, still gets fewer rows.

## Why the throughput fell after the worker was known to be slow

`resilience.py --cases slow-worker` gave 78%, 82%, 91% and 82% in the first 15 s, and then only 71%, 64%, 70% and 71%. These four runs had 4 cores of a machine with a load average of 50 to 85.
The first guess was the fixed cost of the 11 hedges of each round. They do take a third of the time of the peers' own tasks, for a twelfth of the rows. But a trace of every exchange
showed a larger cost: for 3 to 5 s, most workers were suspects, and a round had up to 84 hedges, whose rows the replicas had to decode.

That looked like the machine's noise, until it came at about the 110th job of every run. A profile showed no single line. `gc.callbacks` then showed each worker's first
garbage collection: 79,000 objects in 0.16 to 0.19 s of CPU time, and 0.4 to 0.7 s with the interpreter lock. All workers run the same jobs, so all reach the threshold of 100,000 objects together.
The slow worker had nothing to do with it, but the benchmark's interval always contained that job.

| Option | Outcome |
|---|---|
| Remove the reference cycles of a task | Chosen. There were four: two recursive closures, `functools.cache` of bound methods in `PartInputs`, and the guard of `TaskMemory`. No worker then collected in 369 fits. `tests/worker/test_reference_cycles.py` checks a round over segments |
| A lower threshold in workers | Not built. It would shorten each pause, but the cycles would still keep their arrays until then |

Four runs then gave 93%, 94%, 94% and 88% after the first 15 s, and 70%, 87%, 79% and 68% within them. The rate in those 15 s is unchanged: 2.1 to 2.5 fits a second, against 2.2 to 2.4.
The runs did not alternate, and the later ones had a load average of 35 to 60. Two costs remain:

- Until the worker counts as slow, which took 3 to 7 s, its queue grows and the peers are idle. A queued task is not hedged, and each heartbeat withdraws the hedges of a suspect.
  The run with 7 s had the 70%. Hedging a queued task when all its other holders are idle was not built.
- A hedge of 62,000 to 125,000 rows takes at least 10 ms, from cached columns, since a worker packs no fewer than 500,000 rows.

[Hedges of overdue tasks](hedges.md) later removed the first of these costs: a queued task is hedged once its other holders are idle. Two runs on five cores then gave 88% and 77% in the first
15 s, and 90% and 72% in the next 12. So the first interval is now like the second, and the hedges' fixed cost and the machine's noise decide both.

## Exchanges that can omit a worker

A pilot's exchange closes on a quorum, but it still repeated the task of an absent or slow worker on eight peers. Each paid a task's fixed cost for a reply that the quorum did without.
It now repeats none if the other workers have the quorum. These are three alternating runs on 16 idle cores:

| Share of the throughput | Before | After |
|---|---|---|
| A rolling restart of the workers | 72%, 72%, 76% | 82%, 83%, 83% |
| A slow worker, after its first 15 s | 54%, 57%, 55% | 65%, 70%, 65% |

# The order of jobs on a busy cluster

## Problem

Within a priority, three jobs ran at once in the order of their submission. On 4 shared cores with 50 million
rows, a refit of 0.13 s took 8.0 s among 20 clients, and a fit behind another client's 50 jobs took 23 s. On 100
machines, one failed worker at a time cost 19% of the throughput.

## Order

| Option | Outcome |
|---|---|
| Shortest job first, with ageing by the clock | Not built. A fit takes from 0.1 s to minutes, so no rate of ageing suits all clusters, and two leaders' clocks differ |
| Self-clocked fair queueing | Not built. Virtual time is the running job's deadline, so a refit follows all 20 fits that have the same one |
| Weighted fair queueing | Not built. The next fit to finish has its deadline at the present, so a refit waits for its own work times the number of clients |
| The same, with a job's own work counted twice | Chosen. That fit is then one fit ahead of the present at any load, and a job of under half its work precedes it. The price is that a long job can wait twice as long as with an equal share |

Work is in rows. A refit with a saved basis is expected to read its new rows, a recomputation counts as 16 fits, and
any other job as one. Terms are ignored, since that would only reorder similar jobs. A job with many exchanges is
charged for those beyond its estimate. The first version advanced virtual time when an exchange was requested. With
eight jobs started, it then ran six fits ahead, and a new client waited behind a backlog again.

| Identity of a client | Outcome |
|---|---|
| Its token, address or user | All the same on a shared analysis server |
| Its process | A shell loop of `fit --no-wait` would be 50 clients |
| A name in the submission | Chosen: random for a `Client`, the host and parent process for a command, and the address by default. Anyone may choose a priority, so a chosen name gives away nothing more |

`busy_cluster.py short`, 50 million rows on 4 workers, with the coordinator and the clients on the same 4 cores, at
load averages of 10 to 30. Seconds, as median (worst) of three:

| | Alone | Among 20 clients: before | After |
|---|---|---|---|
| `refit` | 0.12 | 8.0 (8.1) | 0.63 (0.80) |
| `refit --commit` | 0.21 | 7.6 (8.5) | 0.65 (1.20) |
| A fit behind 50 jobs of another client | 0.36 | 23 for the first | 0.79 (0.90) |

The exchanges then took under 0.1 s of a refit. The rest was in the coordinator, whose threads took 3.6 times their CPU
time: they share the cores with the workers, and the interpreter lock with an event loop that was busy for 19% of the
time. A cache of 16 parsed models was too small for 20 jobs, each reply visited every job, and each client polled four
times a second. Changing the three together took a refit without new rows from 0.31 to 0.38 s (0.94) to 0.27 (0.49), in
series of 14. Its program is half of what remains. Running it on the event loop was rejected, since a large model would
stall the leader.

A refit's expected work assumes that workers have stored sums. They renew those only while idle, so on a cluster that
is never idle a refit falls back to a full pass, at the rank of a short job.

## Faults at peak load

On one machine a failed worker's core goes to the others, so the policy was chosen on a model: the real core with 100
modelled workers, 50 files each with replicas on 8 others, a cache of 62 files, and speeds that differ and drift. One
worker is paused for 5 s or restarts after 8 s, every 6 s. For the former code it gave 3,327 fits per hour and a ratio
of 0.85, against 3,025 and 0.81 on real machines.

We expected that admitting more jobs would be enough, since the others could then run ahead of the 8 replicas. It
gained nothing alone. A later job's first steps waited in a replica's queue behind the earlier rounds, so its round never
reached the idle workers. Throughput against no faults, as the mean of four seeds of 72 s:

| Running jobs | In the order of the jobs | Steps before a round first | The same on even workers, with slower decoding and coordinator |
|---|---|---|---|
| 3 | 0.91 | 0.97 | 0.91 |
| 5 | | 0.97 | 0.95 |
| 8 | 0.91 | 0.98 | 0.96 |
| 12 | | 0.99 | |

All columns include the takeovers of `stragglers.md`; only the last has releases. With eight jobs the 95th percentile was 0.97
to 1.11 times that without faults, and the throughput without faults rose by 8%. On 4 real workers, one run each with 3, 5 and
8 jobs took 0.19, 0.18 and 0.21 s per loaded fit and 0.29, 0.31 and 0.31 s per streaming fit, with the same memory.

Releases gain 2% to 8% of the throughput in the model, and read 7% of the dataset again per 10 fits, since the workers
that are ahead are often idle. A returning worker needed no change: plans omit it until it is warm, and it receives each obsolete
task's cancellation at once.

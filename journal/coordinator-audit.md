# Faults found by reading the coordinator and the worker

The simulation and the end-to-end tests passed throughout. It models neither the store's limits, nor
uncommitted files, nor tasks that always fail, which is where most of these faults were. "Reproduced"
means that the regression test fails on the code before the fix.

| Fault | Effect | Fix | Reproduced |
|---|---|---|---|
| A retransmitted scan reset the time of the request, but the reply was to the first scan | After 35 s of hashing, a file delivered 2 s before the submission counted as later: yesterday's answer | Keep the first time | yes |
| The set of committed identities was shared and mutable | A commit between a job's start and its scan hid the new files: yesterday's answer | The set is immutable | yes |
| A status held every term of its reason, in one etcd record | 40,000 paths exceed etcd's request limit, so each leader would lose its term on the same job | A status keeps 100 terms; the result keeps all | yes |
| A result was encoded outside the job's error handling | One job could end every process that resumed it | The job fails | yes |
| Cancelling a final job queued a write | After a concurrent deletion the job returned, as cancelled | No write for a final job | yes |
| A new leader chose a key's job by `submitted_at` | With clock skew, a retry created a second job | Prefer the unfinished or complete job | yes |
| A failed worker was excluded for 1 s | Tasks that took longer to fail alternated between two holders for ever | Three failures exclude it from the exchange | yes |
| Delayed jobs did not count towards the limit of three | All of them ran at once when the worker returned | Admission at every exchange | yes |
| Paused tasks filled the pool of 1,024 threads | The first ticket had no thread: a deadlock, with heartbeats | No limit on threads; one on unfinished jobs | yes |
| Holders and cache owners of removed blocks were kept | Growth with every rewrite | Freed, at amortized cost | yes |
| A later store mark took effect only after a call to the store | An old store could answer in between | It takes effect at once | yes |
| A message above 128 MiB closed the connection, and its task was sent again | A loop without a reason | `limit_exceeded` | by reading |
| A read that hangs left the job running | No reason, and the core stayed taken | The task fails after 120 s | by reading |
| Rescans came every second, however long a scan took | An unbounded backlog | Waiting requests share one scan | by reading |

With 1,030 paused threads, waking all of them on every release took 26 s in the regression test. One
event for each ticket takes 1.0 s.

A trial at the new limit of 1,000 unfinished jobs (3 workers, one of them down) found one more fault.
Every delayed job requested its own rescans, and every reply visited every job, so submitting the jobs
had not finished after 150 s. With one rescan per dataset it takes 24 s, and all 1,000 fits complete
within 45 s of the worker's restart, in 251 MiB. A message still costs time linear in the jobs.

## Protocol version

A constant has to be remembered whenever a field of any request changes, however deeply nested. The
digest of the JSON schemas costs 8 ms at import, once for all forked workers. It cannot see a change
in the meaning of a sum, so the release number is part of the version too.

## Options rejected

- Hedging after a fixed time when no task has finished would double every long, uniform pass.
- A leader that reaches etcd and no worker could resign. With all workers down, leadership would then
  rotate and no coordinator would report why the jobs wait.
- Requiring most members to confirm the store would leave no way to retire them once they are lost.

## Second audit: old stores, clocks and an isolated leader

| Fault | Fix | Regression test |
|---|---|---|
| An old store served finished jobs at once, including one that was deleted later | They wait until the running workers could report | `test_old_store_does_not_serve_a_deleted_job` |
| An empty store answered "no such job" 1.5 s after its start, with no worker connected | It needs one worker too, except for `status` and `dataset create`. A coordinator also keeps its own mark | `test_coordinator_without_workers_serves_only_what_cannot_mislead` |
| `status` answered 503 while all workers were down | It answers, with `is_store_confirmed: false` | The same |
| A resumed job's age was the difference of two leaders' clocks. A fast clock made files that preceded the job look later: yesterday's answer | A worker keeps the inventory of each job's first scan | `test_fast_clock_of_a_new_leader_does_not_hide_an_uncommitted_file` |
| A leader that reached etcd and no worker kept leading | It publishes its worker count in its fence, and a standby with over twice as many replaces the fence by compare-and-swap | `test_leader_hands_over_only_to_a_standby_that_hears_workers` |

Options rejected, by reasoning:

- Serving no finished job without a worker closes the last gap (a deleted result on an old store, all
  workers down), but makes every result unreadable during an outage of the workers.
- Trusting the coordinator's own mark in place of a worker: with SQLite it is on the store's disk, and
  is rolled back with it.
- Requiring a worker that has a mark: workers with ephemeral state directories would never confirm.
- An age of zero for every resumed job is safe, but any delivery during a failover would refuse the job.
  It remains the fallback for a worker that has restarted.
- Storing "the check has passed" costs a write per job, and misses a failover in the first second.
- A standby that counts its open connections would take over when all workers lose power, because the
  connections stay open for 15 s. Hence the probe.

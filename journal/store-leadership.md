# Leadership, fencing and a full store

Figures are from `python -m benchmarks.store_failover`, on one busy 32-core machine with etcd 3.4.23.

## A write that times out

A write that times out on one member may still apply later. With a fence on the leader key's
creation alone, a retry is unsafe: the first attempt can arrive after the next write and undo it.

| Option | Outcome |
|---|---|
| End the term at every timeout | Not built: each paused member would restart all running jobs |
| Every write compares the leader key's value and replaces it with a random one | Chosen. At most one attempt applies, and the failure branch shows whether one did |

The same `Store` object serves successive terms, so a write queued by an earlier term's repository
would have passed the new term's fence. Every write therefore names its term.

## Longest gap between two saved jobs

Five runs each; the coordinator starts on the endpoint of etcd's leader. Median and worst, in seconds.

| Fault | First timeout 0.5 s | At least twice the last latency (chosen) | Failovers |
|---|---|---|---|
| Coordinator killed | 2.12, 2.42 | 2.33, 2.41 | 1 |
| Coordinator paused | 2.31, 2.44 | 2.35, 2.44 | 1 |
| etcd leader killed | 2.08, 2.08 | 2.08, 2.13 | 0 |
| etcd leader paused | 3.12, 3.13 | 1.18, 3.13 | 0 |
| Both paused | 4.43, 5.11 | 4.69, 5.17 | 1 |

The columns differ by noise: the length of an election is random. The adaptive timeout is for slow
disks, where a fixed one sends every write several times; its gain there was not measured.

"Both" is slow because a new etcd leader extends every lease. A heartbeat key with a takeover by
compare-and-swap would avoid that at the price of several disk writes a second; it was not built.

With 32 spinning processes on the same 2 cores as all six nodes, ten runs of 9 s had no failover,
and the longest gap was 0.22 s.

## etcd's quota

The first plan was to wait for the `NOSPACE` alarm. Under it etcd grants no lease and accepts no put,
so no coordinator could lead in order to delete. Ordinary writes now stop at 85% of the quota; the
start of a term and deletions may use the rest. The alarm is still cleared if it occurs.

The first test failed: after three deletions and a physical compaction the store was still full.
In isolation, with 16 MB deleted, `dbSizeInUse` was 15.9 MB after one compaction, the same 0.3 s
later, and 16 KB after one more put and compaction. Freed pages count only after a later write.

## A full disk under SQLite

With `max_page_count` as the limit, the first version passed. On a 40 MB tmpfs
(`experiments/store_full_disk.py`) it failed three times:

| Failure | Cause | Change |
|---|---|---|
| A deletion failed after the 4 MiB reserve was released | The blocked checkpoint of up to 1,000 pages took that space | Checkpoint at 256 pages |
| Writes stayed refused after deletions | Free pages stayed in the file, so the reserve never fitted again | Incremental vacuum in steps of 128 pages |
| The same, with the reserve present | Deletions fitted in the log, whose checkpoint stayed blocked | Any write that finds the disk full releases the reserve, vacuums, and retries once |

After these, 80 seeded schedules with restarts and another program filling the disk pass.

## Renewal on the event loop

The figures above had the lease renewed by a task on the coordinator's event loop. The first
five-year capacity run then lost its lease after 21 minutes, with no fault: it ran synchronous steps
back to back on a loaded machine, and a renewal needs several turns of the loop. A first commit of
40,000 files also occupies the loop for over a second, and would do so on each new leader.

A thread now renews the lease, and stops if the loop has not run for 60 s. A test blocks the loop for
4 s. Three runs each, median and worst: coordinator killed 2.29, 2.38; paused 2.21, 2.37; etcd leader
killed 1.28, 2.13; paused 3.13, 3.13; both paused 4.54, 4.55.

## An unconfirmed store

With no worker connected, a coordinator served finished jobs, on the argument that they never change. A
job can be deleted, though, and an old store served it again. Such a coordinator now answers only its
status. Two exceptions remain. A store without a snapshot may create datasets, because a new installation
does that before its workers run. And an operator can confirm the store.

That confirmation lasts for one term. Saved in the store, it would be in every later copy, and an old copy
would confirm itself.

## A leader with an expired certificate

Of three coordinators from `init`, the leader got a certificate for 30 s. It kept its lease on its open connections to etcd. For
the next 90 s, every new client failed with `certificate has expired` and that leader's URL. After its restart, a standby served
within 5 s. Nothing was changed: a leader hands over only if it is paused, hung or cut off from the workers. `init` gives all
certificates one expiry, renewal restarts every coordinator, and `CertificateExpiring` fires for 30 days for one that was left out.

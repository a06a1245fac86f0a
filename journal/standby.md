# A standby that is ready to lead, and a lease that long work cannot lose

## Problem

A new leader's first night took 10 times a usual one. It replayed the block log, received and indexed every inventory, and
fetched every hash sample, all inside the commit. At 1.5 million files, one call that held the interpreter lock for over 2 s
also cost the lease, and the next leader repeated it.

## The standby

It keeps the objects that a leader uses, and hands them to its leadership. Each is checked in its own way:

| Table | Why an old one is harmless |
|---|---|
| Blocks and committed ids | Used only if the store has the same id, and the revision at which they were read is in its history. Comparing sequences would be wrong: a store that was rolled back reaches the same sequence with other commits |
| Inventories and their index | Every commit and job scans again |
| The hash index | See [hash-index.md](hash-index.md) |

| Source of the standby's samples | Decision |
|---|---|
| The store | Too large |
| The leader | Coordinators do not know each other's addresses, and would need credentials for each other |
| The workers, who already save theirs and connect to every coordinator | Chosen. The leader uses the same request, which replaced one job for each holder |

A leader without a standby's tables, after a restart or an upgrade, builds them while it has no job. A commit that arrives
meanwhile continues from there.

`benchmarks/nightly.py emulated --etcd --files N`: three coordinators, etcd and 800 emulated workers on four shared cores,
one run for each size.

| Files | Usual nights, s | After a failover and idle time | Right after a failover |
|---|---|---|---|
| 40,000 | 1.09, 1.25, 1.10 | 1.30 | 1.93 |
| 1,500,000 | 1.11, 1.54, 1.29 | 1.60 | 43.6 |

At 1.5 million files a standby needs about 190 s from nothing, and then 0.3 s of CPU time for each night.

## The lease and stalls

| Change | Evidence |
|---|---|
| A child process renews the lease while the leader sends it no heartbeat but uses a fifth of a core | The lease survives a C loop of 4 s, and not a C `sleep` of 4 s. The first version asked for any CPU time, and kept the sleeper's lease: threads that wait for the lock use a little |
| Threads switch after 0.5 ms instead of 5 | 400 socket round trips beside a computing thread: 0.40 s instead of 2.84 |
| Full garbage collections wait for idle time | Two stalls of 1.3 and 2.0 s in a first commit were probably such collections. The gain was not measured alone |

## The standby's assignment

The 43.6 s above were the new leader's first assignment of all blocks. Workers now tell standbys how their own rows change, and a
standby keeps the same plan by differences. At 1.5 million files, two nights right after a failover each took 1.22 s, against a usual 1.24.

Its property test later found a standby with another plan than its leader's. A block was divided among its holders if it exceeded a
worker's share *of the rows assigned so far*, so a plan of several steps divided blocks needlessly, and in an order that differed between
coordinators. With the snapshot's rows, 0 of 80 seeded histories differ, against 7 of 40.

Memory and the first commit's stall are in [leader-memory.md](leader-memory.md).

## Misses at 1.5 million files

| Miss | Cause | Next step |
|---|---|---|
| A night right after a restart without a standby takes 70 to 110 s (4 to 7 s at 40,000 files) | The leader receives and indexes all inventories, and makes a first plan. Only the hash index is on its disk | Save the inventories with their versions, and the index of holders, as the hash runs are |

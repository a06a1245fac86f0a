# The coordinator's design

## Problem

Four promises must hold under any order of faults, with up to 1,000 workers, while the statistics
keep changing: more families, diagnostics, evaluation. The design was chosen before any of it ran,
so only the last section has measurements; the rejected options were not built.

## Options

| Question | Chosen | Rejected, and why |
|---|---|---|
| Where the statistics live | A job is a generator that yields declarative requests and receives summed replies | A state per phase in the coordinator: each new pass would need its own fault handling, and the simulation would need real fits |
| What a ledger counts | Row ranges of blocks, accepted only if all are uncounted | Whole blocks: a late worker's share could not be divided. Row totals: a gap and an overlap cancel |
| What a new leader inherits | Jobs and snapshots; it repeats unfinished jobs on cached columns | Stored round sums: a write on the critical path of every round, to save seconds after a rare event |
| How workers find the leader | A connection to every coordinator | Connecting after an election: 800 TLS handshakes would be part of each failover |
| Fan-in | One process sums all replies | An aggregation tree: more hops and more partial failures, for a sum that takes milliseconds at 60 parameters |
| Suspicion | It only offers a worker's rows to other holders; a late reply still counts if it is first | Revoking the task: a wrong suspicion would then cost a whole pass |

## The core's cost

With 1,000 workers and 40,000 files, the core alone took 0.54 s of processor time per fit. Every
exchange subtracted 40,000 ranges from a fresh ledger, although all but the first repeat the
previous assignment. The ledger now recognizes the previous tiling's tasks by identity, and the
snapshot computes its indices once: 0.20 s, measured for both together (commit 32a4d51).
`coordinator-speed.md` has the rest of the process.

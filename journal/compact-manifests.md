# Results that cost only their delivery

A result listed every block once, and again by index in each round. At 1.5 million files that was a
file of 197 MB and 3.3 MB of the store each night, which would fill etcd near night 1,300. Yet the
full list must stay available, with the same bytes, for as long as the job is kept.

## Who covered each block

The snapshot has the blocks, so only the assignment needs storing.

| Option | Outcome |
|---|---|
| A default owner from a hash of the holders, and the exceptions | Not built. Balancing by speed makes a few percent of the blocks exceptions, in every result |
| Each worker's set of ids, as a difference from its previous set | Not built. A new leader must first replay the log, or write 16 bytes for each block |
| The owner of each changed block, after a checkpoint of owners in the order of id (chosen) | A checkpoint needs no ids. Removals need no record, because the log is read with a snapshot. Each leader begins its own log and loads nothing |

A row range's digest is H(stop) − H(start), so split blocks add up without being listed. A hash that
is linear in the row number would let an overlap cancel a gap. The leader checks the sum before it
saves a result, and `verify` checks it again.

A fit reads every block, so "the blocks that it read" would be the full list. A compact manifest
therefore lists none for an exchange that read all rows.

## Measured

With 1.5 million blocks on 800 workers, in one process on a busy machine:

| Step | Seconds | Longest stall of the event loop |
|---|---|---|
| A night's stored result, of 178 kB with one round | 0.02 to 0.05 | 0.03 |
| The same with a checkpoint, as after a change of leader | 0.63 to 0.68 | 0.02 |
| That checkpoint in idle time instead, which leaves the first night the first row's cost | 0.61 to 0.78 | 0.08 |
| The full manifest, of 186 MB | 25 | 0.05 |

The full manifest first stalled the loop for 0.6 to 0.9 s. The suspects were the sort and the final
join. The cause was freeing all sorted blocks at once, so the merge now releases each as it goes.

`python -m benchmarks.store_capacity` on etcd, once, with 1,826 nights, 1,460,800 files, a worker
absent each week and a new leader each month, gave a file of 445 MiB, 22% of the quota: 206 MB of
results, 104 of changes, 90 of assignments and 26 of identities. Most of the assignments are the 61
checkpoints.

## What remains

- The full manifest is slow. Of its 23 s of expansion, 7 are `searchsorted` on 16-byte strings, once
  for the block list and once for each round. Next: search on 64-bit halves, once per assignment.
- In that run, saving a result rose from 0.08 s in the first month to 0.31 s in the last. That did not recur:
  `create_stored_result` takes 0.04 s of CPU time at 10,000 files and at 1.5 million.
- A full manifest replays the block log for its checkpoint's snapshot, unless that is cached. Entry by entry, 1,826
  entries took 67 s, so they are now applied in batches; that run was not repeated.

## `refit --commit`

The commit uses the job's idempotency key, so a resumed job repeats it and gets the same snapshot.
A repeated call returns the earlier job even if files have arrived since. `deploy/nightly.sh` must
notice corrected files, so a retry first repeats the commit alone, which is then refused as
`reused_key`.

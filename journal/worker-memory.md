# One account for a worker's memory

Testers made a worker with the settings for 4 GiB exceed them in [eight ordinary ways](bugs/memory). The column cache already shared its capacity with resident segments
and with the reservations of builders. Each find was an allocation outside that account, or a limit that counted rows or items instead of bytes.

## The account

A core's `SegmentCache` is its `MemoryAccount`. It has the cache's capacity and an allowance of 512 MiB, and gives them out in this order:

| Claim | When it gives way |
|---|---|
| A reservation: of a builder, of a large item from the disk, or of a pass's tables | It does not. A pass's is refused if it would evict a segment |
| Resident segments, with their Python strings | To the reservations of builders and items |
| The fused kernel's plans, beyond 64 MiB | They have at most 3/4 of what is left, and only until the core's last job ends |
| Columns | To all others |

A plan that is in use leaves the cache and is covered by a reservation, so that the plans of paused tasks are charged too.
A refused reservation raises `MemoryLimitError`. The plain kernel then sums the part, or the pass reads the files. That refusal is not cached.

## Options for the plans

A model with `C(month)` has a table of history nodes by month: 888 MiB for a tester's 131 million rows. Only the last option was built.

| Option | Verdict |
|---|---|
| A fixed cache of 64 MiB | Each pass would build all tables again, although 1.9 GiB of the cache were free. One table of up to 640 MiB would still be uncharged |
| One run for every eight classes | It limits a table to 128 MiB, but visits each slot five times and needs a second compiled shape |
| One row for all nodes with equal weights | It needs another array by slot, and gives no bound if policies with equal factors merge |
| Charge the cache, and fall back without room | Chosen |

Eviction by recency would give no hit to repeated passes over more plans than fit, so a model's latest plan goes first.
A table is now filled in one pass over the nodes, and no longer in one for each class.

## What is not charged

- A batch of files has its own limit of 256 MiB. It is not reserved.
- Each open segment has up to 96 MiB of samples and statistics, as the manual states.
- The main process keeps a compressed bitmap for each deletion vector that a Delta log still has. Reading a superseded one on demand would free those, but a committed snapshot would
  then become unreadable as soon as `VACUUM` deletes its vector.

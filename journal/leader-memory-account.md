# One account for the leader's memory

## Problem

The manual gives a leader of 800 workers 3 GiB. Eight ordinary loads [exceeded that](bugs/leader-memory), or hung it. Each limit counted items:
eight jobs, 1,024 cache entries, 100 components, or the cells of two-way tables alone.

## Decision

`MemoryAccount` has reservations of three kinds: jobs, decoded documents, and the bodies of requests and responses. A job's size is unknown until its levels
are, so it grows before each step, by an estimate from the next request or from the labels of the last reply.

| Rule | Why |
|---|---|
| The first waiter of a kind proceeds once all other holders of that kind wait | Two jobs that both grow would otherwise wait for each other. It also lets any single job within the stated limits run |
| Holders grow before new jobs are granted | Otherwise each job of a rising priority could leave another waiting with its memory |
| Reservations up to 16 MiB have their own capacity and queue | A night or a small fit never waits for a large job |
| A waiter keeps new jobs out of its slot, but not started ones | If it gave the slot up, all 1,000 queued jobs would start and wait. If it kept it from all, eight waiters could stop the holder |
| A holder gets the priority of its waiter | A stream of jobs between the two priorities would starve both |
| A waiter that lacks a delayed job's rows is delayed with it | Their timeouts would add up |
| A delayed job keeps a quarter | An outage of one dataset would stop the large jobs of all others. The quarter is an estimate of what a program keeps between steps |
| A delayed job gives up all if an undelayed job still waits | [Quarters add up](bugs/leader-memory/delayed-jobs-kept-their-memory.md) |
| A job that has waited 30 s for its acceptance or its output holds up no other | An early job's run can wait for the quota of jobs that wait for its memory |
| Replies are held only if they fit, and otherwise added on arrival | An exchange then never waits for memory. Only the last bits of its sums can change |
| At most two large steps run at once | They hold the interpreter lock. The urgent fit of the tester's script took 7.5 and 7.9 s beside seven bindings, and 2.7 s beside two |

The factors come from single fits: 1,999 parameters take about 0.9 GiB, and a table of 95,000 levels 150 MiB. They are not verified for each kind of job.

| Option | Outcome |
|---|---|
| Admit by a size from the submission | Not built. `C(district)` may have 5 levels or 100,000 |
| A waiter discards its program, and starts again when it is granted | Not built. It needs no rule for growth, but must rewind the log of saved replies, and binds twice |
| Hold only 32 MiB of replies in every exchange | Not built. It would end the fixed order of additions for an idle cluster too |
| Store each result's size | Not built. The leader remembers the sizes of its own results, and reads an earlier one once, so no record changes |

## Measurements

The tester's scripts stop a leader at 4 GiB, which 0.6.0 reached in six of them. These are single runs on a busy machine.

| Load | 0.6.0 | Now |
|---|---|---|
| Eight fits of 1,999 parameters | Over 4 GiB | 948 MiB; 1,528 before freed pages were returned after each step |
| `describe` by eight identifiers | Over 4 GiB | 411 MiB |
| Twelve refused fits | Over 4 GiB | 390 MiB |
| 36 tables of 95,000 levels | Over 4 GiB | Refused at 181 MiB |
| 60 wide components; 120 wide fits in an export | Over 4 GiB | Refused at 423 and 431 MiB |
| 120 queued wide fits | Over 3 GiB at 91 | 754 MiB |
| An urgent fit behind 60 wide ones | Not accepted in 30 s | 2.7 and 3.6 s |
| 800 replies of 32,001 random heavy cells, through `ReplySums` alone | 2,810 MiB; longest step 1.65 s, merge 8.7 s | 55 MiB; 0.03 s, 0.08 s |

`benchmarks/leader_memory.py` has the load at the stated limits. Its targets are 3 GiB, no stall above 1 s, an urgent fit within 5 s, and no failed client.
The runs [at full size](#at-full-size) came later. These first ones had four cores, or ten shared ones, at load averages of 30 to 80, and in one sample the host took 42% of the CPU time.

| Run | Peak of the leader and four relays | Longest stall | Urgent fits | End |
|---|---|---|---|---|
| One coordinator, four large fits, 1,000 jobs | 2.60 GiB | 1.56 s | 3.8 to 8.1 s | [The leader hung](bugs/leader-memory/delays-saturated-a-new-leader.md) after its restart |
| The same with eight, and matrices encoded by rows | Killed at 3 GiB | 1.48 s | 1.4 to 11.9 s | The relays kept 1.4 GiB, even between two fits |
| Three coordinators, eight large fits, freed pages returned | 2.23 GiB | 1.99 s | 15 to 41 s | Stopped after the first large fit, with about 250 jobs. It showed [the wait at a lock](bugs/leader-memory/urgent-submissions-queued-at-a-lock.md) |
| One coordinator, four large fits, all changes | 2.84 GiB | 3.5 s | 22 and 35 s | Stopped, with about 55 jobs. A fit on the idle cluster took 28 s instead of 1, and 47 workers lost their connections |
| One coordinator, no large fit, 120 jobs, 10 clients, all changes | 0.92 GiB | 1.61 s | 18 to 27 s | It served after its restart, and no client failed. A fit on the idle cluster took 5.5 s. The restart with 912 jobs was not repeated |

- A relay's 292 MiB after an exchange were 134 in use and 127 freed, since its sums are below the allocator's threshold for a mapping. The 134 are 50 more than before the fit, probably in the buffers of its connections.
- The first two runs stalled for over 1 s only around the save of a large result. Decoding it for its checksum holds the interpreter lock for about 0.5 s, and the loop was saturated.
- The emulated workers ignore priorities when they reply, which slows the urgent fits.
- These runs preceded the fixes of [the sort of a full queue](bugs/leader-memory/full-queue-sorted-in-each-tick.md), [the save of a large result](bugs/leader-memory/large-result-held-locks.md)
  and [the acceptance of connections](bugs/leader-memory/connections-accepted-one-at-a-time.md). Their stall probe was a thread beside the 200 clients, so it may have overstated the stalls.
- With those fixes, on four shared cores at a load average of 120, a fit on the idle cluster took 23 s. Two clients failed after 60 s without a response, and the run was stopped.
- Two crossed factors of 2,000 parameters took 1.22 GiB on eight workers, and one factor 1.31.

## At full size

These runs had 32 cores of an AMD EPYC on a shared host, etcd 3.4.16, and six processes of emulated workers. Each row is one run of about 400 s with 80 to 90 urgent fits, unless it says otherwise.
Each row has the changes of those above it. The two runs of a pair shared the machine.

| Code | Peak, GiB | Longest stall, s | Urgent fits: median, worst | Failed |
|---|---|---|---|---|
| e316af87, with two processes of workers; stopped at 480 s | 2.58 | 0.84 | 5.7 after the failover, 8.1 | [The large results were unreadable](bugs/store/etcd-page-above-4-mib.md) |
| The same with six; its pair | 2.71 | 1.70 | 2.9, 8.8 | The same, for all eight |
| cbe085b6: [two jobs beside an urgent one](bugs/leader-memory/urgent-fit-behind-other-jobs.md), and emulators that switch threads sooner | 2.66 | 0.77 | 2.1, 8.5 | None |
| The same with four fits of two crossed factors; its pair | 2.17 | 0.69 | 2.9, 9.7 | None |
| 2310725e: other writes pass a large result's; beside two other benchmarks | 2.99 | 0.95 | 1.8, 5.2 | None |
| 498cf5e8: no reference cycle keeps a result; a pair | 2.98; 2.69 | 0.94; 1.04 | 2.4, 4.9; 2.4, 4.9 | None |
| b7160518: relays map their subtotals, and copy them less | 2.59 | 0.92 | 2.3, 6.2 | None |

- **The memory and the clients hold. The stall is at its limit, and the urgent fit misses it about once in a hundred.** In the last run one fit took 6.2 s, and the next worst 4.7.
- The slow fits recur once for each large fit, and their exchanges take only 1 to 2.5 s. The rest probably passes while the large result is encoded and checksummed, in a thread that shares the
  interpreter lock. That was not profiled. The next attempt should move that work to another process, or keep the matrices in arrays instead of 8 million floats.
- At the peak of 2.98 GiB the relays had 1.9, and at that of 2.59 they had 1.4. The gain of the last change rests on that one run. Its cost in page faults was not measured.
- Two crossed factors take no more memory than one factor. That settles the case which [wide-replies.md](wide-replies.md) left open.
- The first fit of each run compiles the emulators' kernels, and is not counted. In the last three runs the host withheld 130 to 180 CPU seconds, of 3,300 to 7,600.

## What is not charged

- Queued submissions below 256 KiB, and those of jobs that [start before their commit](bugs/leader-memory/queued-submissions-stayed-decoded.md).
- One job, one request for documents and one transfer may each exceed the capacity at the same time.
- A body without `Content-Length`, the errors of replies, commits, imports, and the saved fits that a model's registration or a run's refit loads. The last are decoded one at a time.
- The request of a delayed job's open exchange, once it has given up its memory.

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
| Replies are held only if they fit, and otherwise added on arrival | An exchange then never waits for memory. Only the last bits of its sums can change |
| At most two large steps run at once | They hold the interpreter lock. The urgent fit of the tester's script took 7.5 and 7.9 s beside seven bindings, and 2.7 s beside two |

The factors come from single fits: 1,999 parameters take about 0.9 GiB, and a table of 95,000 levels 150 MiB. They are not verified for each kind of job.

| Option | Outcome |
|---|---|
| Admit by a size from the submission | Not built. `C(district)` may have 5 levels or 100,000 |
| A waiter discards its program, and starts again when it is granted | Not built. It needs no rule for growth, but must rewind the log of saved replies, and binds twice |
| Hold only 32 MiB of replies in every exchange | Not built. It would end the fixed order of additions for an idle cluster too |
| Store each result's size | Not built. The leader remembers the sizes of its own results, and reads an earlier one once, so no record changes |

## What is not charged

- Queued submissions have their own quota of 1 GiB, by an estimate that is above their memory. A full quota beside a fit of 2,000 parameters can exceed 3 GiB.
- One job, one request for documents and one transfer may each exceed the capacity at the same time.
- A body without `Content-Length`, the errors of replies, commits, imports, and the saved fits that a model's registration or a run's refit loads. The last are decoded one at a time.
- A large job on one dataset can wait for two delayed large jobs on another, until their timeouts.

# One supervisor and one channel for child processes

## Problem

A worker's children and a coordinator's relays each had their own framing, process start and liveness
check, and each lacked something that the other had.

| | A worker's child | A relay |
|---|---|---|
| Framing | asyncio streams, one pickle for each message | A buffered protocol, batches of MessagePack |
| Liveness | The parent pings every second | The child sends a record every 0.15 s |
| Ends with a killed parent | Always (`PR_SET_PDEATHSIG`) | Only if it runs, and sees its channel close |
| Stopped before its first message | Killed after the usual timeout | Killed after the start timeout |
| Log | A pipe to the parent | A descriptor of the parent's log file |

## Decision

`fewround.children` has the relays' channel with the codec as a parameter, method calls as a subclass
of it, and one supervisor with the stricter rule of each row. A heartbeat is an empty batch, and any
arriving byte resets the silence, so a large reply in transit counts. Timeouts still count polls, so a
paused parent kills no child.

Options that were not built:

- **Method calls for the relays too.** A call is a task and a pickle for each message, which is the
  cost that relays exist to take from the leader.
- **Typed records for a worker's children.** Each method would need a struct and a branch at both ends.
- **Pings for both.** A ping waits behind the tasks in a relay's channel, and takes two messages.

A child's silence timeout is 11 s: with a heartbeat each second, 10 s would kill a child that had
stalled for 9 s. The event `relay_failed` became `relay_ended` and `relay_unresponsive`.

## Measurements

The source shrank by only 17 lines. The first version was longer than the two mechanisms together: they
shared less text than their descriptions suggested, and parameters cost lines. Logging in the
supervisor, and passing the socket to the child's function, removed the excess.

All runs were on a shared 32-core machine with a load of 30 to 50.

A worker with 4 children, 4 million rows, loaded fits. Both versions ran at once on the same cores, and
100 fits alternated between them. Medians, with the worst in parentheses, in ms:

| | Wall | CPU of the worker | CPU of its children |
|---|---|---|---|
| Before | 152 (370) | 17.3 (22.6) | 201 (234) |
| After | 151 (348) | 16.3 (22.2) | 200 (236) |

A wrong guess: alternating whole runs of 30 fits first showed 208 to 233 ms in the children, against
202 to 229 before, and suggested that the second read for each message cost a wait for the interpreter
lock. The load of the machine changed more between runs than that.

`coordinator_load.py --workers 300 --relays 2`, median CPU seconds of a loaded fit in each run:

| | Busiest process | All processes |
|---|---|---|
| Before, alternating runs of 6 fits | 0.20, 0.18, 0.24 | 0.45, 0.40, 0.52 |
| After | 0.22, 0.23, 0.21 | 0.49, 0.48, 0.47 |
| Before, simultaneous runs of 20 fits | 0.24, 0.23 | 0.49, 0.50 |
| After | 0.25, 0.22 | 0.50, 0.48 |

Both comparisons used the first version; the later changes are outside the path of a message.

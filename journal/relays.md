# Relay processes

The target is 0.35 s of CPU time per fit on the coordinator's busiest process, with 1,000 workers and
40,000 files. Relays halve it, to 0.42 to 0.46 s. **The target is missed.**

## Method

`benchmarks/coordinator_load.py`: TLS, SQLite, and emulated workers that answer at once. They measure
time only. The machine's 32 cores had a load average of 20 to 140, so CPU times are usable and wall
times hardly are.

## The profile of one process

A fit with four exchanges took 1.04 s. Socket calls, TLS, the event loop and the WebSocket parser were
over half of it. Decoding and adding were about 13%, the core 8%, and the result about 5%. No single
function was worth more than 10%, and `coordinator-speed.md` had removed the work for each block. So
the transport was moved instead of being tuned.

## Options

| Option | Outcome |
|---|---|
| One process | Still there, as `relay_count = 0`, and for the first 32 workers |
| Relays that forward messages | The default |
| Relays that add the sums | Not built. The grouping would depend on which relay a worker reached, so the last bits would vary, and a relay's death would undo accepted rows. By the profile it would save at most a quarter more |
| An aggregation tree of workers | Not built. It has the same two problems, and needs open ports and certificates on the workers |
| A second port | Not built. It would change firewalls and configuration files |

A TLS session cannot move between processes, so a socket is routed before its handshake, by an
application protocol name in the worker's first packet. Looking at that packet costs each new
connection 0.07 ms (0.50 against 0.43 ms in 0.2.0, median of 1,000 alternating requests without TLS).

## Results

Median CPU seconds of the busiest process, with wall seconds in brackets. The final version with 1,000
workers, alternately, while the load fell from 93 to 26:

| Case | One process | Relays |
|---|---|---|
| Loaded fit | 0.94 (1.29), 0.82 (1.16), 0.79 (1.15) | 0.42 (0.96), 0.46 (0.91), 0.44 (0.86) |
| Night's commit | 0.76 (0.82), 1.10 (1.11), 0.59 (0.61) | 0.54 (0.61), 0.58 (0.67), 0.47 (0.55) |
| Night's full fit, 0.15 s later | 1.24 (1.47), 1.39 (1.81), 1.09 (1.36) | 0.79 (1.27), 0.60 (0.99), 0.79 (1.18) |
| Loaded fit whose tasks last 0.5 s, one run | 1.32 (2.41) | 0.69 (2.16) |

Earlier pairs of runs, and other sizes:

| Workers | Case | Load | One process | Relays |
|---|---|---|---|---|
| 1,000 | Loaded fit, four exchanges | 20 to 40 | 1.04 (1.24) | 0.63 (1.17) |
| 1,000 | Loaded fit, three exchanges | 65 | 1.09 (1.58) | 0.44 (0.98) |
| | | 55 to 70 | 0.87 (1.53) | 0.49 (1.74) |
| | | 110 to 140 | 0.73 (1.18) | 0.85 (2.88), with hedges |
| 1,000 | Night's commit | 65 | 0.75 (0.92) | 0.54 (0.64) |
| | | 55 to 70 | 0.78 (0.89) | 0.62 (1.41) |
| 1,000 | Night's full fit | 65 | 1.22 (1.90) | 0.70 (1.16) |
| | The same, without the prepared plan | 55 to 70 | 1.35 (1.99) | 1.45 (4.63) |
| 100 | Loaded fit | 60 | 0.13 (0.19) | 0.09 (0.17) |
| | | 55 | 0.12 (0.24) | 0.09 (0.21) |
| | | 65 to 140 | 0.09 (0.25) | 0.10 (0.86) |
| 800 | Clustered errors | 30 | 6.87 (7.35) | 2.78 (3.62) |
| | | 130 | 4.54 (11.71) | 1.57 (2.79) |

All processes together use 1.1 to 1.2 s for a loaded fit, so relays gain only with free cores. Where
none was free they were often slower in wall time. Each takes 60 to 120 MiB.

## Large replies

The first relays made the 800 sketches of 2.1 MB slower: 11.2 s for the exchange against 3.3 s. The
likely cause: one process is so busy that its clock slows down, whereas behind relays the clock runs,
and workers that are uploading look late and are hedged.

| Version | The exchange | Peak MiB: coordinator; each relay |
|---|---|---|
| One process | 3.3, 5.5, 8.8 s | 2,240 to 2,730 |
| First relays | 11.2 s | 620; not recorded |
| Arriving bytes count as heartbeats, and 16 uploads at once (the emulator also began to space its large replies) | 2.9 s | 670; 330 to 650 |
| The pause starts within the read, not in a task after it | 2.3, 2.1 s | 640 to 680; 270 to 310 |

## Smaller changes

None of these was timed alone.

- After a commit, the leader assigns the new snapshot's blocks while the client starts its next
  command. The assignment was 8% of the CPU time of a night's commit and fit. This moves the work and
  removes none.
- A heartbeat waits 20 ms in a relay for others, and any other message 2 ms.
- uvloop postpones small writes until the running callback ends, so relays got their first task only
  when the last was encoded. The channel's write limit is now one byte.

## Faults

The coordinator's fault tests and the history checker passed with every worker behind two relays.
`tests/coordinator/relays/test_relays.py` kills and pauses relays under checked fits. With 400 emulated
workers, a paused relay made one fit take 6.3 s instead of 1.0 s. After a relay was killed, the slowest fit took
0.87 s against 0.65 s. An earlier attempt at that hung, probably on a cancellation in the emulator
that is now fixed.

An attempt to reproduce that hang, and the commit without a response of [night-latency.md](night-latency.md), found
neither. With 100 emulated workers on three busy cores, 28 relays were killed at random times during 481 commits and
481 fits. The slowest commit took 1.2 s, and the slowest fit 7.8 s.

## What remains

- A loaded fit's 0.44 s: receiving and decoding replies about 40%, tasks and the core 20%, the
  result's block list 9%, and adding 6%. Sums in shared memory would remove two copies and keep the order.
- A night's commit takes 0.5 s, spread over passes through all 40,000 files: the replica index, the
  difference and the rules. Merging the sample index of 40 billion rows takes up to 1 s more, in a thread.
- A first commit of 40 billion rows peaked at 1,770 MiB and delayed other requests by up to 1.75 s,
  because the rules run in the event loop. The lease is renewed in its own thread.
- When every task lasts 0.5 s, heartbeats and ticks add 0.25 s. Before heartbeats waited 20 ms they added
  about 0.55 s, with one more exchange.

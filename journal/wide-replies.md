# Wide replies

With 500 parameters, 800 workers sent the leader of 0.5.0 8 GB for a fit. With 2,000, a round was 14 GB, and the relays ran out of
memory at 200 workers. The targets were a fit of 500 parameters in a quarter of the time, and one of 2,000 within 4 GiB.
**The second holds. The first was missed at first:** the fit was 2.9 times as fast, and took the coordinator 3.6 times less CPU time.

## Method

`benchmarks/wide_replies.py`: one coordinator with TLS and four relays, and 800 emulated workers in two processes, all on five
cores of a machine with a load average of 25 to 60. Every worker returns the sums of the same 400,000 real rows, so only row counts are checked.

- A reply has its real zeros. A round's matrix took 397 kB for each worker with 400,000 and with 2 million real rows.
- Each emulating process encodes a reply once and decodes a request once, as 800 machines would do at the same time. The emulator of 0.5.0
  got the same change. Without it, and with 100,000 real rows, that release had taken 13.8 s.
- Equal sums give a poor pilot, so these fits take two or three refinements and three rounds, more than real ones.

| 500 parameters: median of six fits in three alternating runs (worst) | 0.5.0 | Now |
|---|---|---|
| Seconds | 11.5 (16.2) | 4.0 (4.4) |
| CPU seconds of the leader; its relays; the emulator | 7.8; 17.8; 14.1 | 2.0; 5.1; 4.2 |
| MB | 8,238 | 1,606 |

| Other models, on 800 workers | Seconds | The coordinator with its relays |
|---|---|---|
| 2,000 parameters, with a factor of 1,941 levels (two runs) | 37, 44 | 2.9 and 2.8 GiB at the peak, for 7.6 GB of replies |
| A wide factor of 30,000 levels | Stopped after 22 rounds in 153 s, beside a test run | 2.6 GiB at that time |

With 2,000 parameters, the emulator's sample is too thin for the summary's local fits, so a fit has a diagnosis and a pilot too. Two crossed factors of that size,
whose table is dense (`2000-crossed`), have not been measured.

The main job is as fast as before these changes. With both versions running at once on the same cores, the median of 12 fits was 0.93 s
in each, with 1.13 CPU seconds in the leader and its relays against 1.17 before, and 91 MB against 123. In alternating runs, the drift of the load exceeded any
difference between the two. Against 0.5.0, alternating runs gave 1.14 s against 1.03, before the main job's requests were packed.

A later measurement by the same method, in two alternating runs of three fits, gave 11.0 (13.9) s for 0.5.0 and 2.6 (4.0) s for the release, which is **4.3 times as fast**.
The first fit of each run, which also finds the levels, was 3.0 and 2.8 times as fast. The bytes were unchanged, and the cause of the gain was not isolated.

## What each change gained

These are single runs of two fits each, one change after the other, at different loads. The CPU seconds are more reliable than the times.

| Version | Seconds | Leader; relays, in CPU s | MB |
|---|---|---|---|
| Compressed byte planes, which wide factors had brought | 14.1, 14.9 | 13.3; 9.7 | 2,230 |
| Sparse blocks, packed requests and grants | 6.0, 6.2 | 4.8; 5.0 | 2,015 |
| Planes only if they save two thirds, and sums in the relays | 4.4, 5.7 | 1.6 to 2.4; 5.2 to 7.6 | 2,490 to 2,810 |
| 16 MiB granted at once instead of 64 | Not comparable | | 2,490 in every fit |
| Refinements without a Hessian | 3.2, 3.4 | 1.5; 4.6 | 1,890 |
| A summary without X'WX | The table above | | 1,606 |

- **Compression was the wrong way to drop zeros.** It cut the bytes to a quarter, and made the leader slower than before, since
  every reply became dense again. Even for sparse values, decompressing a summary that had halved cost about 1 s for each fit.
- **Blocks of 8 values** take 6% more bytes than single ones, and are added in 50 to 80 µs instead of 130. The pattern comes from the
  values, so it serves every pass. There is no shortcut for equal patterns: it would flatter an emulator whose workers all have the same.
- **Requests** are compressed with the job's previous one as the dictionary, which needs no knowledge of their fields and no second message for a missing digest.
- **Grants replace paused sockets.** A paused socket also stopped pings, so each pause had to end after 8 s, whatever the memory. With 64 MiB at once, a relay's loop
  probably took longer than a probe's timeout: up to a third more summaries arrived, from hedges. Grants from 128 KiB on cost a fifth more CPU time than from 512 KiB.
- **Sums beyond 256 MiB had been added in sequence,** although the rounding bound of precise sums allows only 128 further roundings. They now go through a tree with 16 addends at each node.
- **Chord steps.** With 16 tasks, 16 million rows and 46 parameters, the pilot's error was within 0.02 standard errors of that with Newton's steps,
  and the exchanges were the same. The tasks differed in their level, in their slopes, or in the levels of a factor, with two seeds each.
  A first rule gave up unless a step cut the predicted decrease to 2%. That failed on the emulator's thin sample, so slower steps now continue, and stop later.
- **Labels** were held for each reply, and are now united on arrival. I first blamed them for a run that passed 10 GiB. Most of that was the
  emulator's: each TLS connection keeps a buffer as large as its largest write.

## Relays on other machines, or a tree among workers

`experiments/sum_topologies.py` has both, with TLS sockets, a modelled incoming link for each node, and the same 800 replies of 389 kB.
Every total is checked exactly. A task takes 0.1 s, a pause is noticed after 0.3 s, and lasts 3 s. The figures are the median of three exchanges (worst).
Below about 0.4 s they measure the five cores, not the links.

| Topology | Busiest link, MB | 1 Gbit/s: healthy | A leaf paused | A summing node paused | 10 Gbit/s: healthy | A leaf paused | A summing node paused |
|---|---|---|---|---|---|---|---|
| All to the leader | 310 | 2.69 (2.95) | 2.68 (2.74) | | 0.72 (0.74) | 0.77 (0.82) | |
| 4 relays | 78 | 1.23 (1.76) | 1.22 (1.35) | 1.50 (1.95) | 0.41 (0.60) | 0.62 (0.70) | 0.88 (2.31) |
| 16 relays | 19 | 0.65 (0.67) | 0.91 (1.18) | 0.94 (0.95) | | | |
| A tree with 16 children for each worker | 12 | 0.65 (0.88) | 1.29 (1.33) | 0.65 (0.81) | 0.38 (0.63) | 0.93 (1.08) | 0.53 (0.54) |

The tree wins on slow links while all workers are on time, and needs no further machine. But each level waits for a late leaf, here for
0.25 s, and late workers are the usual case among 800. It also needs a port and a certificate on every worker, and shows each one the sums of others.
**Relays are the better design,** and the product has their protocol. Its relays still run on the coordinator's machine, so they
spare the leader's core and not its link: 0.25 s for each matrix at 10 Gbit/s, and 2.5 s at 1 Gbit/s.

Relays on other machines are not in the product. They still need:

1. A node with its own port and certificate, whose `Channel` is a TLS connection to each coordinator instead of a socket pair.
2. A token role, since a relay sees the workers' tokens and can forge their sums.
3. A list of relays for each worker, with a direct connection as the fallback, and `status`, units and the manual.
4. History checks with partitions between a relay and the leader.

## Each row counts once

A relay adds a reply only after the leader's verdict on its header, so a stale, repeated or overlapping reply is never summed. The replies of hedges
count only together, at a later time, so they go to the leader whole. The leader compares the subtotal's tasks with its own list.

A lost subtotal repeats the whole exchange. Reopening only its rows would save work, but would make accepted rows revocable, on which the coverage and the hedges
rely. The repetition has a new token, since task indices start again, and no subtotals, so it happens once.

## Wide requests

A fit of 40,000 × 10,000 levels also has large *requests*: 0.56 MB for each round, and 5.7 MB for the products of 16 probes. Each connection
had its own copy, which is 4.5 GB for 800 workers, and a TLS connection keeps a buffer as large as its largest write.

| Change | Its gain |
|---|---|
| The connections share one copy of a request, and each writes fragments of 128 KiB as its socket drains | The memory no longer depends on the request's size |
| The probes are rounded like their products | 2.1 MB instead of 5.7 |
| A draining request counts as a heartbeat, and a worker encodes a large reply in a thread | Neither delays the answer to a probe. The gain in hedges was not measured |
| Byte planes are interleaved in chunks, and those of zeros are skipped | 16 ms instead of 20 for a border |

`wide_replies.py territory --real-rows 10000000 --task-seconds 2`, with the leader, three relays and the emulator on four cores, took 116 s before the last
change, and 115 s after it. The leader and its relays peaked at 2.15 GiB, and used 38 and 131 CPU seconds. The replies were equal, so the cross table was 800 times too sparse, and the fit needed 11 products instead of 2.

A first emulation repeated the claims too. That multiplies each level's noise, and the fit was stopped after 15 rounds. The benchmark now divides the claims by the number of workers.

## What remains

The bytes fell to a fifth, but about 1 s of each fit does not depend on them, and the emulator shares the cores. A relay's profile is flat: socket calls, decryption and about
nine copies. Reading an upload straight into its array would remove about four of them.

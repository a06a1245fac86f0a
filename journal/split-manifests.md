# Full manifests that the client builds

## Problem

A default result lists every block. The leader rendered that list after the last reply, for one result at a time, and its cache ended at
131,072 blocks. A fit of 202,368 files so took 1.8 s after its last reply, and one of 1.5 million 23 s. The result had to keep its bytes.

The list has two parts. The blocks belong to the snapshot, and are known at the submission. Only their workers depend on the job.

## Options

| Option | Outcome at 202,368 files |
|---|---|
| A compact manifest by default | 0.06 s, but it changes what a result contains |
| A larger cache in the leader | 0.53 s in an earlier prototype, with 300 bytes for each block. The first fit gains nothing |
| The leader renders while the workers compute | Not built. The client alone needs 0.25 s to receive and decode 29 MB |
| The client builds the document at once | 0.17 s more for the bytes, and 0.17 for their decoding. `wait`, `run` and `--output` do this, since they return the whole document |
| **The client builds it when it is read** | 0.10 s, in one run of three fits on 496 emulated workers. Chosen for `Fit` |

The client downloads the snapshot's compressed blocks while its job runs, and keeps the last list. The result then has the compact document and a
number for each block. `results.full_manifests` joins them, without NumPy. The leader calls the same function for other HTTP clients.
A `Fit` keeps both parts, so it needs no cluster later. Its coefficients, summary and predictions use the compact form, which has the same checksum.

## Measured

These are CPU seconds in one process on a busy machine, for 496 workers and two rounds. The smaller size has the median of three calls, and the larger one call.
The documents of both builds had equal hashes.

| Step | 202,368 files, before | Now | 1.5 million, before | Now |
|---|---|---|---|---|
| The leader, once for a snapshot, while the workers compute | 0 | 0.42 | 0 | 3.6 |
| The leader, for each result | 1.40 | 0.016 | 12.7 | 0.18 |
| The client, for each `Fit` | 0.18 | 0.006 | 1.5 | 0.04 |
| The client, once `result` is read | 0 | 0.34 | 0 | 2.6 |
| Megabytes that are sent, and that an unread `Fit` keeps | 29 | 5.2; 3.9 | 220 | 39; 29 |

## Costs, and what remains

- A client that reads the whole manifest has twice its earlier work. The leader's and the client's together fall to a quarter.
- A full result needs one more request. The commands with `--output` import `zstandard` while their job runs.
- The leader caches up to 128 MiB of lists and 32 MiB of ids, instead of about 48 MiB. A night's list is no longer derived from the one before.
- A job that commits has no snapshot at its submission, so its list follows its result. A run's results are compact, and need none.
- If the first fit of a snapshot is shorter than the leader's listing, it waits for that.
- An HTTP client that asks for `full` still makes the leader render, one result at a time. That no longer begins before the job ends.
- The 0.10 s are the last step of the program, the compact result, its write, 0.01 s for the numbers, and the quorum.

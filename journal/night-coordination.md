# The leader's time before a night's first task and after its last reply

## Problem

On 100 machines, a night's first task left at 0.86 s, and its result came 0.45 s after the last reply. On 496 that was 1.8 s, of which emulation showed 0.3.

So the leader was also traced with 24 real worker processes on two cores, etcd and TLS. They had 40,800 small files, and 816 in a night, of which half were restated.
The leader sampled every row of the 24 million, so that its index and a night's samples had the size of the main job's. That trace showed three things that emulation hides:

- **A restated file's hashes are in the index.** Each then needs a binary search with a dozen cache misses. Emulated hashes are random, and stop at the Bloom filter.
- **A result above 4 MiB cost the next night its early job,** whose round then began only after the commit. Every refit that lists over about 30,000 read blocks is that large.
- **The final quorum waits for busy workers.** It took 0.1 to 1.0 s there, where twelve workers shared a core. It says little about separate machines.

## Each change

The figures are CPU milliseconds for 816 files with 500,000 sampled hashes, and an index of 25 million. The machine's load made them vary by up to a factor of two.

| Cause | Change | Its own gain |
|---|---|---|
| The index was searched and verified after the last reply | A thread searches the samples that have arrived, every 40 ms. The comparison looks up only what that has found | The comparison: 67 to 6 |
| NumPy's `argsort`, and a Bloom filter that the commit never read | Two radix passes, and a filter that is built on first use | The run of a night: 57 to about 20. The sort of a first commit's 5 million: 620 to 270 |
| A binary search waits for each cache miss | Each step takes all hashes, after a search of each 64th | A night with restated files, in 20 batches: 280 to 180 |
| The outcome and the partitions' spellings followed the last reply | They overlap the exchange | 16 leave the end |
| Rebalancing sorted the paths of each overloaded worker, and a moved row loses its stored sums | A refit with new files moves no rows. Fits still do | 70 to 110 at 496 workers |
| Regular expressions on each path, three times a night | Their results are cached by directory and by file name | Not timed alone |
| A checksum made a sorted dictionary of each contribution | One record for each | 2.2 to 1.0 at 100 workers, twice for each model |
| Threads waited for the interpreter lock after each NumPy call | The short steps run while the event loop waits, through `coordinator.foreground` | Not timed alone |
| The leadership was confirmed after the quorum | Both overlap | One read of etcd, 3 to 5 ms of wall time on loopback |
| `run` and `model` lacked the [short start](command-start-up.md) of `fit` | They have it | `model list --help`: 148 to 90, alternated three times. The nightly script has three such commands |
| No early job after a large result | One of the early jobs may be large | The round starts with the hashes. Not timed alone |

The index is in unnamed files, and a commit verified it after all its reads, which took 30 ms. It is now verified once during the exchange. That still covers the later reads
unless a page has come from the disk since, so it is verified again if the process's count of major faults or of read blocks has changed. Up to 512 MiB of it stay mapped during a commit.

## Together

These are single traces of a night, in milliseconds of wall time on four shared cores. The builds were not alternated, and the machine's load rose from about 7 to 40 between them.

| Step | Before, 100 emulated workers | Now, 24 real workers | Now, 496 emulated workers |
|---|---|---|---|
| From the client's start to the scan | 56 | 24 to 64 | 66 |
| From the scan's end to the first task | About 90 | 57 to 145 | 153 |
| From the last hash reply to the commit's write | 187 | 56 to 110 | 182, with a search of most samples |
| From the round's last reply to the client | 92, the median of three | 212 and 240 | 124 to 163 |

**The goals of 0.15 s before the first task and 0.06 s after the last reply are not met.** In emulation, the time after the last reply shows no gain, because the round ends
0.2 s after the hashes and so had hidden the commit's end. On 496 workers, the saved result, its checksum and its verification take 34 ms of CPU time for each model under that load.

One pair of runs on 100 emulated workers, during a full test run at a load of 50 to 90, had these medians of three. They include the other changes of this release.

| Seconds, before and now | Leader's CPU time | Wall time |
|---|---|---|
| `Client.run_models` | 1.37, 1.13 | 3.2, 3.8 |
| `fewround run` | 1.56, 1.17 | 5.0, 3.9 |
| `nightly.sh` | 1.53, 1.18 | 6.9, 5.5 |
| The first commit, once | 17.4, 14.4 | 22, 32 |

## Files that a night listed as read

On 100 machines the result still came 0.75 s after the last reply. It listed 24,502 of 41,616 blocks as read, in 3.4 MB: a restated file made its whole segment count,
although only the segment's claims were summed again. Listing, writing and verifying them took about 0.4 s. The trace above had shown that cost, and was wrongly taken for an artefact.

An unchanged file whose merged rows had cached sums is no longer listed. With one real worker, 24 monthly files and one restated, each of four nights lists 1 block instead of 6.
The gain in time was not measured.

## What failed

- **Sorting keys that hold a hash's first bits and its index** took 41 ms, no less than before. NumPy's AVX-512 sort is slow on these Zen 4 processors: 25 ms for 500,000 values,
  against 7.7 with AVX2. Only an environment variable disables it, so the radix sort of 16-bit digits is used, which takes 5.6 ms a pass.
- **That radix sort alone gained nothing at 5 million,** where every pass misses the cache. Large inputs are first divided by their highest bits.
- **The search on arrival first cost more CPU time than the single search:** 110 ms against 67, because it sorted each batch. It now orders them by one digit.
- **The outcome's thread began 0.15 s into the commit,** and delayed the first task of 202,368 files by about 2 s. Its delay now grows with the files.

## What stands in the way

| Obstacle | Measurement |
|---|---|
| A night still has four writes: the commit with its run, the job, its result and the verdict. They were not joined, since each is checked under another lock | 5 to 12 ms each on loopback. The first two overlap the round, unless it ends with the hashes |
| After the round: the merge, the program's last step, the compact result and its verification | 7, 25, 10 and 7 ms at 100 workers |
| Before the first task: the client's search for the leader and its upload; the candidate and the plan | 25 to 50 ms, and 60 ms, with real workers. The workers' scan lies between them |
| A refit that lists 40,000 read blocks | About 1 s for its compact result on the loaded machine, and 0.2 s for its verification |

## The first commit

**Twice the exchanges at 1.5 million files** were not reproduced, since that run did not finish on the loaded machine. The calculation agrees with [an earlier guess](leader-memory.md).
A file of 26,000 rows has 16.25 sampled rows on average, so one of 1.5 million has none with a probability of 12%. Its lowest hashes must then be sought in all other small files,
which are read again. A rate that is 16% higher would make that 1%, but any tiny file would still cause it. Hashing the tiny files first would help there. Neither was built.

**The exchanges still follow each other.** Overlapping them gains only where the slowest worker changes from one to the next. It also leaves no idle replica for a hedge,
which decides who packs the rows. Only separate machines can measure that trade, so it was not built.

# The time of a commit, against 0.5.0

Explicit deliveries had made several steps slower than in 0.5.0. The machine's load changes a run's CPU time by up to half, so both
releases ran at once on one core, three times. The inventories are synthetic, as in [explicit-commits.md](explicit-commits.md).

| CPU time of the leader's commit | 0.5.0 | Now |
|---|---|---|
| 1.5 million files: first commit | 40.9, 38.8, 40.8 s | 42.3, 39.8, 42.1 s |
| Append by a scan | 78, 72, 82 ms | 63, 61, 81 ms |
| Incremental list | 86, 90, 117 ms | 96, 82, 99 ms |
| Window | 265, 185, 281 ms | 192, 166, 251 ms |
| Append with a silent worker | 232, 212, 218 ms | 141, 125, 135 ms |
| Full list | | 5.9, 5.9, 5.5 s |
| 100,000 files in 50 Delta tables: first commit | 2.7, 2.5, 2.9 s | 3.1, 3.1, 3.6 s |
| A night of those, worst of six | 0.21, 0.17, 0.21 s | 0.05, 0.04, 0.05 s |

Still worse: the first commits, by 3% and 20%; the first one's memory, 950 to 1,010 MB against 815; and the longest stall in a
window, 130 to 210 ms against 20 on half a core, which was not profiled.

| Change | Its step, before and after, in single profiles |
|---|---|
| A map records a small change, instead of finding it again | Comparison of the disks, 15 to 7 ms |
| The search for schemas ends once it has all that the workers report | 450 to 2 ms for 200,000 new files |
| A table counts its Delta blocks, so no night decodes the parent | 100 to 3 ms |
| The second commit continues the first one's index | 630 to under 1 ms |
| A new block gets its table at once | Candidate of a first Delta commit, 4.0 to 1.8 s |
| A full list is compared in one pass | 900 to 390 ms for 200,000 files |

A night as a whole list of 1.5 million files now takes 21 and 14 s through the command, and took 42 s. That exceeded the client's 30 s, so the
leader decoded the retransmission too. A retransmission now awaits the running request. The step across a restart was not measured again at that size.

## The check before a fit

The first guess was that the check must overlap the first exchange again, since one run on 5,000 files had shown 414 against 253 ms. Alternating
runs did not reproduce that: 323, 270 and 323 ms against 333, 264 and 290. That exchange takes 20 to 35 ms, also with 20 million rows, which bounds the gain
for a repeated fit. An early job would also run before the store counts its attempts, so one that ends the leader's process could end every leader.

Instead the rescan skips the work for hidden and non-ASCII names where a directory has none: 120 against 143 ms in 0.5.0. The fit now takes 317, 263 and
254 ms, against 302, 307 and 328. A first fit, whose first exchange is longer, can still lose up to one rescan; that was not measured.

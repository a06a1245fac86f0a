# What the fixes of 0.5.0 cost

The command is `benchmarks/nightly.py large_files --rows 80e6 --workers 8 --cores 8 --nights 4 --fit-interval 2`, which
checks every answer. Commits 2a96771 (0.4.0) and 8c73382 alternated three times on an otherwise idle 32-core AMD EPYC
machine. Each figure is the median and the range of the three runs' medians, in seconds.

| Step | 0.4.0 | 8c73382 | Ratio |
|---|---|---|---|
| First commit | 1.24 (1.21 to 1.67) | 1.23 (1.16 to 1.32) | 1.00 |
| Cold fit | 0.59 (0.54 to 0.64) | 0.59 (0.55 to 0.65) | 1.01 |
| A night's commit | 0.199 (0.193 to 0.255) | 0.220 (0.208 to 0.234) | 1.11 |
| Refit from stored sums | 0.139 (0.128 to 0.166) | 0.154 (0.140 to 0.163) | 1.11 |
| Refit of all rows | 0.56 (0.54 to 0.63) | 0.65 (0.56 to 0.66) | 1.15 |
| Loaded fit | 0.44 (0.39 to 0.48) | 0.50 (0.46 to 0.52) | 1.13 |

Only the last two medians are outside the range of 0.4.0. Both releases read the same share of the rows.

That commit has the bounded sums, the checksums of the store and most rules of a commit. It lacks the checksum of a
result and the later fixes. The benchmark sets no limit and has no `fallback`, so it does not time the exchange over a
delivery's parts or the stored level totals.

## A night with limits and a `fallback`

`benchmarks/nightly.py year --rows 2e7 --workers 8 --cores 8 --nights 5 --fit-interval 2` ran in the same way, with commit 5d4f6fe.

| Step | 0.4.0 | 5d4f6fe | Ratio |
|---|---|---|---|
| First commit | 0.376 (0.344 to 0.421) | 0.386 (0.385 to 0.409) | 1.03 |
| Cold fit | 0.406 (0.392 to 0.431) | 0.490 (0.489 to 0.503) | 1.21 |
| A night's commit | 0.080 (0.069 to 0.084) | 0.090 (0.087 to 0.091) | 1.13 |
| Refit from stored sums | 0.136 (0.123 to 0.146) | 0.175 (0.173 to 0.191) | 1.29 |
| Loaded fit | 0.216 (0.214 to 0.218) | 0.230 (0.207 to 0.235) | 1.06 |

With commit c8cc60b, the medians of 0.4.0 and of that commit were 0.370 and 0.387 for the first commit, 0.445 and 0.462 for the
cold fit, 0.082 and 0.072 for a night's commit, 0.127 and 0.170 for the refit, and 0.179 and 0.220 for the loaded fit. Only the last two
are outside the range of 0.4.0.

With commit 8190a92, the same pairs were 0.378 and 0.394, 0.442 and 0.504, 0.070 and 0.081, 0.134 and 0.157, and 0.218 and 0.206.
Only the cold fit and the refit are outside the range of 0.4.0.

A refit reads 0.17% of the rows, not 0.11%, since the limit reads the new files once more. Nothing was timed on separate
machines or with many small files.

Each entry in `bugs/` has the cost of its own fix, or says that it was not measured.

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
delivery's parts or the stored level totals. Nothing was timed on separate machines or with many small files.

Each `bug-*.md` file has the cost of its own fix, or says that it was not measured.

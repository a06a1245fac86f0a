# Fewer caches, and one store

## Problem

A worker of release 0.5.0 had 13 caches and 8 kinds of idle work. Its disk cache, its sums and its hash samples each had their own limits,
and nothing removed the entries of an earlier release except disuse. Idle work after a fit took two to five times as long as the fit.

## Method

`experiments/cache_ablation` turns off one cache at commit f150c02d, which has segments beside the older caches. Each row is one run of `dense_workers.py` on 50 million policy-months,
in worker core-seconds, with three new formulas and two nights. Three runs without a switch give the noise, which exceeds 10%. So a cache counts as no gain if its
run lies within that noise, and the job does not read it.

| Without | First fit | New formula | After a restart | Night |
|---|---|---|---|---|
| Nothing | 0.26 to 0.37 | 0.19 to 0.22 | 0.27 to 0.40 | 0.49 to 0.68 |
| Segments | 1.65 | 1.08 | 1.66 | 0.29, and 1.3 in idle time |
| Columns in memory | 0.37 | 0.20 | 0.48 | 0.71, 0.75 |
| Columns on disk | 0.35 | 0.23 | 0.43 | 0.65, 0.72 |
| A job's encoded rows | 0.24 | 0.19 | 0.37 | 0.60, 0.61 |
| Shared samples | 0.32 | 0.21 | 0.26 | 0.67, 0.76 |
| Stored samples and statistics | 0.31 | 0.21 | 0.27 | 0.53, 0.56 |
| Stored sums | 0.40 | 0.21 | 0.43 | 0.40, 0.81 |
| Hash samples | 0.30 | 0.20 | 0.30 | 0.55, 0.72 |
| Scan records | 0.35 | 0.22 | 0.44 | 0.59, 0.69 |
| Prefetching sums | 0.28 | 0.20 | 0.31 | 0.49, 0.63 |
| Preparing sums | 0.29 | 0.17 | 0.38 | 0.41, 0.68 |
| Loading segments at a start | 0.27 | 0.20 | 0.24 | 0.49, 0.65 |

Only segments matter in these cases. Layouts, the warm-up and the memory reservation were never run beside segments: a commit that packs leaves nothing for them to do.

## Decisions

| Cache | Decision |
|---|---|
| Layouts in memory and on disk, columns on disk, stored samples, stored statistics, the warm-up record | Deleted |
| Columns in memory | Kept. A night decodes its files once instead of twice, and jobs that do not use segments need it |
| A job's encoded rows | Kept for jobs without segments. An estimated shape with a `where` that selects an eighth of 4 million rows takes 0.58 instead of 0.74. A gamma fit of a tenth gains 3% |
| Shared samples | Kept only for rows without a segment, where they save one of a fit's three decodes |
| Stored sums | Kept. The table's one segment has a restated file in every night, so all of its sums are stale. A night that only adds files, or that leaves some of several segments alone, reads none of those |
| Hash samples | Kept. They replace a decode of every row when a coordinator has lost its index |
| Scan records | Kept. They replace a read of every file at each start: 8 GB for 400 million rows, which the page cache hides here |
| Compiled code | Kept. It saves 5 to 30 s at each start |

| Idle work | Decision |
|---|---|
| Saving columns, the memory reservation, prefetching sums, the warm-up, layouts | Deleted |
| Preparing sums | Kept for registered models and for rows without a segment. Other fits and packed replicas prepare nothing, since a refit can read their segments |
| The quota and removals | One task, which keeps promises and saves no time |
| Segments | New: loading at a start, nights, compaction and replicas |

So a worker has eight caches and three kinds of idle work. Idle work after a new formula fell from 1.3 core-seconds to none at 50 million rows, and from 36 to none at 400 million.

## One store

`blocks.caches.derived_store` counts segments, sums and hash samples against `disk_cache_bytes`. Only segments are evicted for it. Sums have no rows and save far more time for each byte, and
a quota of 0 has always left them alone, so they keep their own bound of a quarter of the free space. Scan records stay outside, since a Delta table's removed files need them.

A first version put everything below a directory named after the code's digest. That moved `sums/`, which the manual names. Instead, the file `code-version` has the digest, and a worker
that finds another one renames the three directories and those of 0.5.0, and deletes them. No setting has disappeared.

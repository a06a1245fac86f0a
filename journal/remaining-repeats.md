# Repeated rows that still count twice

Testers showed three ways in which repeated rows pass a commit, and one in which equal records count once. A fix must not refuse ordinary correct
input, and a night's commit may read only its delivery. A key avoids the first two, and a delivery file the last.

## A first commit

A retry leaves files that share rows, although each has distinct rows. Chance does not: independent files share, on average, at most as many
rows as they repeat within themselves. Real files are not independent, so each rule was tried on freMTPL2freq without `IDpol`, cut into 2 to 3,000 files.
That table has a run of about 3,400 policies twice.

| Refuse two files if they share | Result |
|---|---|
| Any row | Refuses every table with chance repeats, as only a dataset that requires deliveries [may](stated-commits.md#equal-rows-in-a-first-commit). Not built |
| Over 50 times as many rows as those two repeat | Refuses 32 pairs of freMTPL2freq's 200 files, and 184 of 800 |
| Over 50 rows more than twice the other repeats of the whole dataset | Refuses no file of that table, with or without `Exposure`, and none of the 12 simulated kinds of correct data. But a tester summed 2 or 4 random shards of it by rating cell, and they were refused: an aggregated file repeats no row of its own |
| That many, and a quarter of the smaller file's rows | Chosen. Those shards share about 1% of their rows, and pass. Deduplicated files that overlap by a quarter are still asked for their identity |

The shared rows are those that occur exactly twice. Rows of three or more policy-months count as other repeats, so they need no option. For two independent files, the largest probability of a
refusal is 2 × 10⁻¹², at 60 expected repeats. Exactly two periods of unchanged policies are a retry in every respect, so the commit asks for their identity.

These remain, with the [two histories](stated-commits.md#equal-rows-in-a-first-commit) of records that are equal by chance: repeats within one file, an overlap of under a quarter of a file, of up to 50 sampled rows or among many other repeats, and a retry that ran twice.
The test is `test_first_commit_refuses_rows_that_a_retried_task_wrote_twice_in_one_file`.

## A new load time, without a key

| One history | The other |
|---|---|
| A retry exports old rows again, and `loaded_at` has the new time | Each month lists the policies in force, and `as_of` is the time of that list |

Both give a new file in which many rows equal committed ones in all but one timestamp. An added or a dropped column has the same two readings.

| Option | Result |
|---|---|
| Omit times of day from the hashes | Finds the retry. It also refuses the second of two simulated months, in which 96% of the rows are unchanged |
| Refuse only if the new file has every row of a committed one, by a second sample without times | If 1% of the rows change, all of 4 sampled rows match for 96% of the correct files, all of 64 for 53%, and all of 500 for 0.7% (computed). A night has 800 files. Not built |
| Confirm such a match with all hashes of both files | Exact, but it reads committed files on most nights of such a dataset, and finds no retry of a part of a file. Not built |

So the retry of a whole file could be observed, at a cost that a night cannot pay, and that of a part cannot. A file that has only the rows of another is refused already.
The test is `test_rows_with_a_new_load_time_are_found_among_new_rows`.

## A few repeats

Twelve repeated claims matter to a rare level, and a sample misses them. A check that misses nothing must compare each new row with every committed one.

| Option | At 40 billion rows, with 800 million in a night |
|---|---|
| Workers look for all new hashes in their key columns, as they do for a small file | Hashing and searching took 31 to 60 ns of CPU time a row (12 million keys, 90,000 hashes, without decoding), or 1.5 to 3 s on each of 800 workers. Each must first receive 6.4 GB of hashes |
| An index of all hashes, divided among the workers | 320 GB, which must be rebuilt from all files when a worker is lost. Each night sends a hash of every row to another machine, and looks each one up. Not built |
| A filter on the leader | 50 GB at 10 bits a row. Its 8 million false matches a night then need the first option |
| Always sample the rows of rare values | Both copies of a row must be sampled, but rarity depends on each file's other rows, and on a model's levels and lookups. Not built |
| A larger sample | Moves the number that is missed |

This is a limit of cost, and not of evidence. The test is `test_few_repeated_rows_among_many_new_ones_are_found`.

## Equal bytes

A delivery, a list and a Delta log that name equal files under two paths are refused, and so is a scan, unless its row count confirms that they count once.
With worker-local paths, [one case was silent](bugs/repeated-rows/later-file-with-committed-bytes.md), and now asks.

| One history | The other |
|---|---|
| A file and its replica | Two writers have produced equal records, and their replicas have not arrived |

These leave the same disks whenever the equal files do not exceed `--replicas`. Beyond that number, a file of over 1,000 rows still counts as a replica.
`--expect-rows` refuses the second history, and `DeliveryWriter` gives each file distinct bytes. The test is `test_equal_records_of_two_writers_count_twice_with_two_replicas`.

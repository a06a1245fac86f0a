# The table resolver

It replaces the rules in `delta-tables.md` and the entries in `bugs/delta/` about commits. How a log is read is unchanged.

## The problem

Release 0.5.0 took the union of the live files on all workers, and then tried to prove that the union was one version of each table.
That took 1,240 lines in `datasets/delta_*`, and a record of 16 fields for each worker. Eight known issues remained (W12, W16, W25, R21,
R28, R29, R34, R40), and with two shards the manual's command published half of a restatement.

A log is already a manifest. The resolver picks one version of one copy for each table, and all other copies are only holders.

## Which blocks belong to a table

| Option | Result |
|---|---|
| The holders at the last commit | What 0.5.0 did. It is wrong as soon as a replica moves |
| Ask the log what it removed since the recorded version | Fails for a rebuild, and a vacuumed file has no block id |
| A table's name in each block | Chosen. A commit is then the difference of two sets. Old blocks get the name from their holders, once |

## An earlier, stated version

| Option | Result |
|---|---|
| Each inventory entry lists the versions at which it entered and left | No further message. But a backward walk cannot tell a repeated `add` from a new one, and it would miss a deletion vector that a later version purged |
| The inventory has each version's changes | Repeats every path in every inventory |
| A second scan, which has `deltalake` load that version | Chosen. It has the same checks as the latest version, and runs only on copies that are ahead |

Only the chosen option was built.

## The record

A revision is a number that orders and a checksum that identifies, so Iceberg's sequence number and snapshot id fit. Copies are compared
by their last change of files, because each may run its own `VACUUM`. An inventory has the checksums of up to 65,536 versions. With the
256 of 0.5.0, a streaming table would have lost its link to the record every night.

`--table` saves the logs that it sets aside, so that the decision is needed once. A write to such a copy is a conflict again, since its
rows would otherwise be ignored silently.

## What the tests found

Seeded histories and real tables found these in the first version:

- A replica that ran `VACUUM` and lost its history had the highest version, and the primary's next append looked like a lag. The commit
  said "unchanged". An expired revision now counts as earlier only if a known later change exists.
- That made such a replica a conflict after the next commit. A list of the last committed sets of files identified it, but also a
  primary that had returned to such a set. The record now has the digest of each lagging worker's own files.
- A table that was created again and emptied was ignored as a template, so fits kept the old rows.
- A `--files` list of a version left the record behind, and a lagging replica could then undo it. A list or delivery that equals the live
  files now records the version.

## Cost

A comparison of all live files with the parent took 0.63 s of CPU time for a night on 100,000 files, in 50 tables with two copies, where 0.5.0
took 0.29 s. The resolver now takes candidates from the incremental index of the disks, and accepts them if they explain the change in the
digest of the live paths: 0.40 s. Otherwise it compares everything. The first commit takes 8 s, against 4.3 s. These are single runs on a busy machine.

## What stays ambiguous

- A replica's own `VACUUM` and the producer's write can both be version N. A producer that vacuumed last leaves the same log, so
  a stated version that changes no file is refused while another copy is silent, unless `--table` names the copy.
- A data file that the log lacks is a failed write, or a log that has not arrived. 0.5.0 compared file times. Now the record counts such
  files, and a commit without any change is refused if there are more of them. `--table-version` confirms the old version.

## Columns that `deltalake` cannot open

One `udt`, `time` or `geometry` column made it refuse the whole table, as an unreadable log.

| Option | Result |
|---|---|
| Rewrite each `metaData` action in a copy of the log | Must rewrite checkpoints |
| Replay the log ourselves | A second implementation of the protocol |
| Append one version with a simple schema, in a directory of links | Chosen. The kernel parses only the latest schema. It runs only after `deltalake` has refused the table |

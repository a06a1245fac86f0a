# A worker's memory on wide files

On files of 100 columns and 20 row groups, a worker of 0.2.0 grew with every fit that read a footer:
by 1,212 MiB in 40 fits of `benchmarks/memory_soak.py`, and by 193 MiB in 15 commits.

`FileMetaData.schema` stores a `ParquetSchema` that refers back to the metadata. Only the garbage
collector frees this cycle. It counts Python objects, and a node collects once per 100,000 of them,
while each of these cycles holds a parsed footer of megabytes.

| Option | Outcome |
|---|---|
| Collect more often, or after each task | Not built: every task would pay for it, and the cycle would remain |
| Construct `pq.ParquetSchema(metadata)`, which the metadata does not store | Chosen: 4 MiB in 100 fits, and 0 in 30 commits |

A test fails if a scan or a read leaves any Arrow object in a cycle.

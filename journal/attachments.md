# Attachments: tables, graphs and fits by digest

## The problem

A zone table has up to a million keys. An inline `lookup()` puts its pairs into the expression, which is copied into
each request, into the key of each stored sum, and several times into a result. A graph was in a result twice, in
`model` and in `design.specification`: at its limit of 800,000 pairs that is 307 MB by the coordinator's estimate of
decoded size, above the limit of 256 MiB, so such a fit could not be evaluated or refitted from its file.

## The decision

Tables, graphs and the fits of `[models]` are *attachments*: compressed content, named by its SHA-256. A model has each
once, and everything else has the digest.

| Question | Chosen | Not chosen |
|---|---|---|
| Where the store keeps the content | Inside the submission, the model's record and the result. A resumed job, a backup and a result file then need nothing else, and nothing needs garbage collection | One blob for each digest. It would save a copy for each night, but needs reference counts across jobs, models, imports and backups |
| How code finds it | A weak dictionary of the process, filled by each decoded `Attachment`. The content lives as long as the job or the fit that has it | An LRU cache, which could evict the table of a running job. A parameter through the interpreter, which every pass and report would have to carry |
| How a worker gets it | It finds the digests in the bytes of a request, and asks for what it lacks, in chunks of 512 KiB | The leader pushes it once on each connection. It would send it again after each election, and 800 connections would buffer 800 whole copies |
| `predict()` | One operator that runs the `Encoder` of the other fit | Expanding the fit into lookups and arithmetic. It would repeat the rules for fallbacks, later periods, average levels and column types, and its errors could not name a level |
| The key column | The first, or the one that `key` names | The one with the name of the row's column, which `lookup(a // 10, …)` does not have |
| The type of a CSV key | That of the rows | That of the file's cells, by which `01000` is text although the rows have 1000 |

The routes that take saved fits accept 128 MiB instead of 32 MiB, since an impact analysis of two pure premiums has
four fits. The limit on their decoded size is unchanged.

`predict(NAME)` includes the exposure, as the command does. That allows two silent mistakes, which are refused: an
offset that repeats the model's exposure, and a severity that is multiplied by the observed claim count.

## Speed

`benchmarks/lookups.py` with 12 million rows on three one-core workers, a million keys and 20 zones. The figures are
median seconds of a loaded job, and then of the call in Python. The machine was busy, so differences of 10% are noise.

| Version | Integer keys | Text keys |
|---|---|---|
| A stored zone, without postcodes | 0.17, 0.18 | |
| Each pass looks up every slot, or every entry of a dictionary | 0.32, 1.32 | 2.19, 3.54 |
| The fused kernel keeps each chunk's levels, and the client keeps the converted file | 0.23, 0.37 | 1.12, 1.26 |
| The codes of a text dictionary are kept too, for the pilot's sample | 0.23, 0.37 | 0.23, 0.36 |

A command with a table of 3,000 keys took 1.7 s against 0.17 s without one, nearly all in imports of PyArrow, Numba
and pandas. It takes 0.23 s with the client's cache of converted files, and with a `description` in each attachment,
so that a summary unpacks nothing.

The caches are keyed by the identity of a `Part` or of a dictionary of text. A key from an array's address would also
have served the plain kernel, but scratch buffers are reused, so it could have returned another batch's values.

### Packed columns

A million keys still added 0.18 s to a fit of 0.19 s. A profile showed no single cause: the 5 MB of Base64 is encoded, hashed, measured
for quotas, checksummed, saved and decoded in about twenty steps, of which the largest, the store's write, took 35 ms. Fewer bytes shorten all of
them, and keep each result self-contained. These are the megabytes after Zstandard's default level, for random keys and zones:

| Encoding | Integer keys | Text keys | 20 zones |
|---|---|---|---|
| JSON | 2.48 | 2.45 | 1.25 |
| Differences or codes, as JSON | 0.50 | | 0.75 |
| Differences, characters or codes, by byte planes (chosen) | 0.43 | 0.69 | 0.55 |
| The same for the differences of characters | | 0.76 | |
| Parquet with its delta encodings, including the zones | 1.00 | 1.83 | |

Parquet would also have made the coordinator parse a client's file with Arrow. A table of fewer than 1,024 keys stays plain JSON, which is the same format without packed columns.
The job now takes 10% longer than with a stored zone, and the call in Python 27% to 35%, against 95% before. The rest could only go if neither the request nor the result
had the content, which needs the reference counts that the decision above avoids. A default history keeps about 30 such results instead of 9.

The first fit with text keys spent 3.5 s of 8 s in a dictionary of a million strings, which misses the processor's cache three times for each label. A search of
sorted hashes, with one comparison to exclude a collision, takes 0.50 s for a million labels instead of 1.78 s. Most of what remains is the decoding of the column itself.

## Defaults and changed tables

An independent tester (a model) found that `default=` hid a table that matched no row, as when the keys were in its second column. A fit now counts
the rows that take each default, with the existing pass for level totals, and refuses a table without a match. Segments and stored sums keep that pass's result, so a
loaded fit took 0.18 s with and without it. A lookup in `where` counts all rows, because a list of exclusions selects exactly those that take the default.

A digest is part of an expression, so a changed table made its factor a new one, and `--previous` showed 0 for each of its coefficients. Shifts and comparisons
now give the earlier design the later one's digests. A start does not, since a table in other units could make it overflow.

A tariff of four terms, fitted to the product of a frequency of 15 terms and a severity on the same 12 million rows,
takes 1.6 s as a command at first, and 0.8 s once it is repeated.

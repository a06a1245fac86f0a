# Attachments: tables, graphs and fits by digest

## The problem

A zone table has up to a million keys. An inline `lookup()` puts its pairs into the expression, which is copied into
each request, into the key of each stored sum, and several times into a result. A graph was in a result twice, in
`model` and in `design.specification`: at its limit of 800,000 pairs that is 307 MB by the coordinator's estimate of
decoded size, above the limit of 256 MiB, so such a fit could not be evaluated or refitted from its file.

## The decision

Tables, graphs and the fits of `[models]` are *attachments*: compressed JSON, named by its SHA-256. A model has each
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

What remains at a million keys is 0.18 s that does not depend on the rows: 5 MB of Base64 is sent, hashed, saved twice
and returned. So the target of 20% is met with 35,000 keys (4% to 10%), and with a million only by a fit of about a
second or more. Zstandard's level 12 would save 35% of the bytes for a second of compression. Differences of keys and
codes of labels would save an estimated two thirds, but the content would no longer be plain columns. Neither reaches 20% of a
fit of 0.19 s, so neither was built.

A tariff of four terms, fitted to the product of a frequency of 15 terms and a severity on the same 12 million rows,
takes 1.6 s as a command at first, and 0.8 s once it is repeated.

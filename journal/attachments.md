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

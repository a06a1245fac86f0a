# Packages, names and two libraries

A review of 0.5.0 found the layers sound, but the code hard to enter. Since then `coordinator/` had grown to 47 loose modules.
`storage/` had 37 modules for scans, decoding and caches, under a name like that of `store/`. `tests/end_to_end/` had 74 test files in one
directory, and test modules imported each other.

## The moves

The subpackages follow the import graph, because the linter forbids cycles between siblings.

- `hashing` imports the transaction, and the steps of a commit import `hashing`. So it is inside `commits`, and not beside it.
- The check for a forgotten commit cannot be in `commits`: `shared` imports part of it, and `commits` imports `shared`.
  It went to `inventories`, with the other readers of the workers' inventories.
- Three top-level packages for scanning, decoding and caches were rejected. Checksums, partitions and file records serve all of
  them, and would have needed a fourth. They are the loose modules of one package, `blocks`.

A script moved the files and rewrote the names, and pytest collected the same number of tests before and after (10,982).
No saved record or message names a module. The compiled kernels and the derived store are keyed by the source, so they are built again once.

`Repository` (589 lines) was already the end of a chain of base classes, which now has a link for datasets (198) and one for loading
snapshots (190). Separate objects were rejected: a commit writes a dataset, a snapshot and a job in one transaction, under one lock.
`JobService` (448 lines) gave up a job's commit and its state in memory, and has 342.

`datasets/` had 4,188 lines against a limit of 4,000. The search for repeated rows read only the hash index, and moved there,
which leaves 3,897. That is a move, and removes no mechanism.

## One meaning for a word

The meaning that stays is the one that a public or saved name fixes: `--layout`, delivery files, and the schema's `stored_type`.
"Stored" could not have just one, because "stored sums" is public too. The alternative, to call the sums "cached", would have
renamed a heading of the manual and a log event that operators query. So that term is the one exception.

## `http.client` for the client's requests

The client wrote its requests itself and parsed responses with httptools, because `http.client` imports `email`
([the start-up of a command](command-start-up.md)). Release 0.3.0 had used `http.client` with a thread for each request, since it
cannot resume a read after a timeout. A small socket wrapper makes the thread unnecessary: it waits through timeouts and probes the
leader below the library. It also raises at the end of the stream, which the library would take for the end of the headers.

`benchmarks/command_start_up.py --repeats 21`, alternately three times, on 2 cores of a machine with a load average of 12 to 28.
Each cell has the three medians of `fit --formula`, and then their excess over `Client.fit`, in ms.

| Client | Plain | With TLS |
|---|---|---|
| Own requests, httptools | 87, 79, 89; 41, 42, 38 | 97, 109, 93; 51, 61, 52 |
| `http.client` | 121, 95, 123; 75, 56, 75 | Not measured |
| `http.client`, with `ssl`, `random`, `calendar` and `ipaddress` deferred | 106, 99, 98; 62, 55, 54 | 118, 126, 113; 68, 80, 69 |

urllib3 would also replace the pool of connections, but its import alone took 81 ms in one run.

The third row was chosen. It costs each command about 15 ms, and puts it at the earlier target of 55 ms instead of below it.
`Client.fit` does not change. In return no HTTP syntax is ours, and a compiled dependency is gone. A wrong guess: the module
was expected to shrink by half, and went from 174 lines to 160. Most of it handles paused leaders and half-open connections,
which no library does. If those 15 ms matter, the parent of the commit "Send the client's requests with http.client" has the first row.

## tomlkit for configuration files

`init --renew-tokens` tried regular-expression splices until the file parsed to the expected value. tomlkit edits the document and
keeps its comments. Two details needed code. It attaches a comment above `[[named_tokens]]` to the table before it, so removing one
token would have removed another's comment. And it writes a list of tables in that form, which would capture any setting that an
operator appends, so we ask for an inline array. A client's `cluster.json` is now parsed and written again: it keeps its keys, but
not its white space.

# Shared storage

## Problem

Most books of this size are one table in an object store. Release 0.5.0 read only the workers' own disks. It refused Iceberg, deletion
vectors and column mapping, and on a shared directory every worker hashed the whole dataset at each commit.

## Design

1. One worker lists the location, since a coordinator has no credentials. The result is a list of *sources*: a URI, a size, an ETag, the partition
   values, references to the deleted rows, and the key of the table's schema.
2. The leader assigns each object to a worker. The worker downloads it with one request, hashes it, and reports it in its ordinary inventory.
3. The commit, the planner and the exchanges then see local files. The commit saves each block's source, so any worker can take the block over.

Only the first design of each choice below was built. The others were rejected by argument, and have no figures.

| Choice | Rejected | Reason |
|---|---|---|
| A block's id is the hash of its bytes | The hash of its URI and ETag | It would need only the footer. But a commit reads every column for its row hashes anyway, a delivery names content hashes, and a hash verifies a later read from any version or copy |
| A worker keeps a copy of each object | Range requests only | The commit and the first fit would each read the table, which exceeds 1.2 times its size. Range requests remain for a full disk, and the checksums of the extents pin them |
| botocore | `pyarrow.fs`, obstore | pyarrow has no conditional or versioned read. obstore leaves redirects to its HTTP client, for which we found no setting. botocore follows no `Location`, has the whole credential chain, and gives error codes |
| `deltalake` reads a local copy of the log | It reads the store | It would be a second client with other credentials, and a sidecar's path would bypass `allowed_locations`. The copy also reuses the checks for truncated logs |
| The holder reads the deletion vector | `DeltaTable.deletion_vectors()` | That reads all vectors on one worker. Iceberg's vectors have the same bytes, so one reader serves both |
| The manifests are decoded with pyiceberg's Avro reader | `plan_files` | It reads entries as format 2, without a vector's offset, and caches no entries between nights |
| Rendezvous hashing with bounded loads, and an object stays where it is | Plain rendezvous hashing | With few files for each worker its loads are uneven, and a round waits for the largest. Bounded loads without memory would move old files on a night |

## Views

A table's block is a *view* of a file, which `blocks.decoding.views` applies below the reader. Its id is the hash of the file's id and of what differs: a bitmap of the kept
rows, and the names and constants of the columns. Caches are keyed by block id and column name, so after two columns swap their names, any id without the names would serve wrong values.
The cost is one night that decodes the whole table after a change of its schema. A view that changes nothing keeps the file's id, so enabling column mapping changes no block.

On local disks, the table resolver assumed that a path has one block for ever, and took it from any copy. With vectors, a lagging replica would have supplied the
rows of an earlier version. For such tables only a copy at the committed version counts.

`benchmarks/delta_corpus.py` reads the 60 tables of deltalake 1.8.0's source distribution, on a local disk and as a shared location. In both, 51 have deltalake's rows,
among them all that were refused for deletion vectors or column mapping. Seven have only a log, one has an invalid protocol, and deltalake cannot read one.
The Iceberg delete files of the tests are written from the specification: none from Spark or Trino was available.

## Measurements

[Performance](../docs/performance.md#shared-storage) has the figures. Two changes came from a location of 20,000 small files on three workers:

| Commit of 100 new files | Seconds | Of the coordinator's CPU |
|---|---|---|
| Each report of a worker leads to a plan of all files | 2.7 to 2.8 | 2.3 to 2.4 |
| A plan examines the changed and the unsettled sources, and a commit pins only new ones | 0.8 to 1.2 | 0.3 to 0.7 |

The rest still takes time for every file: the listing, the merge of the needed sources, and a table's full list. The check for a forgotten commit listed those
files in 0.6 s before each fit, against 0.2 s for the fit. A table's check is one or two requests.

### Concurrent checks

With MinIO paused, a fit was refused after 74 s. One listing fails after three attempts of 8 s, and the three listers started 10 s apart, which explains 45 s. The client
repeats its request after 30 s, and a worker lists a dataset for one request at a time, so the repetition queued behind the first request.

Checks now share a listing that began after their arrival, and a failure that ended after it. Both further listers start after 10 s.

| Case, on three cores | Before | After |
|---|---|---|
| One fit while MinIO is paused, one run | 74 s | 34 s, also for eight at once |
| Eight fits at once on 20,000 files of a file system, two runs | 2.3 and 2.5 s | 1.1 and 1.2 s |

A single check is unchanged: about 0.1 s for those files, and 1.1 s in MinIO. In a listing of 5,000 objects, about half of the time is the CPU time of botocore and
the worker. A parser of our own could save at most that half, and was not written.

## Found on the way

- A damaged copy of a new object would have become a block with a wrong id, and a damaged copy of a Delta log a wrong list of files. Both are now compared with the hash of the download.
- After a log could not be read, its latest file stayed in the copy, so a stated earlier version was refused too.
- pyiceberg lets a table's properties name the class that reads its files, and a REST catalog can supply an endpoint. Both are ignored.

## Review against the specifications

An independent reviewer (a model) read the code against the S3, Delta and Iceberg specifications. Each find has a test in `tests/shared`.

| Find | Effect | Fix |
|---|---|---|
| Iceberg's name mapping was ignored in a file in which only some columns have ids | The others were read as null | The mapping applies to each column without an id |
| A column that the name mapping finds overrode its identity partition | Other values than the specification gives | The partition comes first |
| An imported INT96 column of the type `timestamptz` was read in a declared zone | Shifted times | It is UTC, as in Delta |
| A response with status 200 that is no page of a listing ended the listing | Files or versions could be omitted | A page must state that it is the last, or name the next |
| A response without an ETag counted as an overwrite if its size differed, and any 404 as a deletion | An outage refused a job as `unreadable_block`. The history check had found this | Both are outages. Only a HEAD request, which has no body, needs no error code |
| A REST catalog could redirect its first request, or supply another `uri` or a class in `auth` | The worker sent its token to another server, or imported that class | No session follows a redirect, and only the server's prefix is used |
| A request to a REST catalog had no timeout | A silent catalog blocked the dataset's listings until the worker restarted | 30 s |
| A default of the type `timestamp_ns`, which pyiceberg cannot parse, counted as an outage | The commit was repeated, with the wrong cause | It is refused by name |
| Workers released a deleted dataset's shares only at the leader's next tick, so a scan of a local dataset with its name could report them | Their holders became members, and the commit was refused | The release precedes a commit's scan and a worker's first, and a share makes no member |
| The partition values `1` and `01` of a table were `ambiguous_partitions`, as an independent tester (a model) found | A refusal of values that the table states | A shared table's directory names are not checked |

It found no fault in the sequence numbers and partitions of position deletes, the offsets and checksums of vectors (also from a checkpoint alone), escaped paths,
promoted types, or the other defaults. With `auth.type: oauth2`, pyiceberg requested the token outside the catalog's session, without a timeout
and with redirects, so the worker now registers its own manager under that name. A manifest list that is truncated exactly after an Avro block read as a shorter one, so it must now have
at least the files that the snapshot's summary counts. Without those optional totals, nothing shows the truncation.

## Choices of 0.7.0

[The bugs](bugs/tables) have the causes. Only the chosen option of each row was built.

| Problem | Choice | Rejected, and why |
|---|---|---|
| An expiry cuts an Iceberg ancestry, and pyiceberg also clears the link to the expired parent | Follow the links in the earlier metadata files, which the table lists | Sequence numbers and times also increase after a rollback. A refusal after every expiry would stop correct nights. A live file of the committed snapshot is absent after a compaction |
| A delete file without one named data file applies to its whole partition | The lister reads its `file_path` column once, so a source names only the files with its rows | A shared list for each partition needs a new stored record, and each new delete file would change every source of the partition. Bounds can be wrong |
| A response has no length, or not the listed one | One HEAD request gives the length, and every read counts its bytes | A refusal of such responses would exclude streaming proxies |
| Three kinds of directory, one set of rules | The rules are functions of a directory's names, which both walks call | One walk for all would put a call through an interface into the rescan of a disk, which is tuned for 40,000 files |

A wrong guess: `omit_defaults` was expected to drop a new last field of `Source`. It does not for an `array_like` struct, so every saved key changed, and each
shared dataset would have had uncommitted changes after the upgrade. `tests/compatibility/test_shared_sources.py` found that.

## Real writers

These were compared once, value by value, with what the writer reads back. The programs ran in an environment of their own, and no file of theirs is in the repository.

| Writer | Files | Outcome |
|---|---|---|
| DuckDB 2.0, through a minimal REST catalog | Four Iceberg tables of 300,000 rows, after two deletions and an update: position deletes and deletion vectors, with and without partitions | Equal |
| ClickHouse, as chDB 4.4 | Three such tables, of formats 2 and 3 | Equal |
| Spark 4.3 | 36 files with dates and times from the year 1 to 9999, and three sizes of decimals: three timestamp types, both calendars, both decimal formats, and three zones | 30 are equal. In the six with the legacy calendar and Amsterdam's zone, times before 1900 differ by 122 s, which is the difference between two editions of that zone's local mean time. The last second of 1899 differs by 20 minutes |
| Spark 4.3 | A table with `CHAR`, collations and intervals | The footer of an `INSERT` has the collations and intervals, but no `CHAR`. The manual now says to declare it |
| Hive 2.3's writer, inside Spark | Three such files | The footer has no key. Dates before 1582 are 2 to 10 days off, and times are in UTC without a zone. The manual now says so |

Hive 3 and 4, Trino, Iceberg's delete files from Spark, and a real S3 remain untested.

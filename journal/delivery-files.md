# Delivery files, their uploads and the writer

## A truncated file

A JSON Lines file that is cut between two lines is valid. As a full list, it would remove the files that it lacks. Users
must also be able to write a file by hand, and to edit the proposal of a dry run.

| Option | Result |
|---|---|
| Require `row_count` | Many producers do not know the snapshot's total, and independent ones cannot |
| A count or a checksum of the lines in the header | Detects the cut, but every edit must update it, so users would delete the field |
| A mandatory last line | Every file that another program writes from the format's example is refused |
| **A header field that announces a last line** | Chosen. The tools set it, an edit keeps it valid, and the header is the part that a cut spares |

A test cuts a file at every byte, and each cut is refused. A file without the field, cut between lines, equals a shorter
delivery that was intended, so the manual tells other writers to set it.

## Uploads

A list of 1.5 million files has 156 MB, and a request may have 32 MiB.

| Option | Result |
|---|---|
| Raise the limit | The leader would buffer any client's 156 MB before it knows what they are |
| Parse on the client, and send parts of 50,000 entries | Two encodings of one delivery, and the import of msgspec (25 ms) in each night's command |
| **Upload the file's bytes in segments of 4 MiB, by SHA-256** | Chosen. One decoder, on the leader, also serves `curl`. A night needs two requests, as a scan commit does |

The leader keeps compressed segments in an LRU cache of 256 MiB, and decodes one large request at a time. It stores
none, so a new leader answers `missing_upload`, and the client uploads again.

## The writer

The writer must rename old files and add new ones, and a crash can come between any two steps.

- Renaming at each call leaves a directory that no delivery describes. The repeated producer then finds no file to
  remove, and states an append. So all new files are staged, and a plan is saved before the first rename.
- A repetition that returns the saved delivery without looking would hide a corrected export. The footer's random id
  prevents a comparison of bytes, so the repetition reuses the saved random token: equal rows then give equal ids.
- `remove_files` first always stated ids. After a revert, the producer's directory still has the bad files, whose ids the
  snapshot lacks, so its correction was refused. A glob removes whatever the snapshot has there. But a glob must follow the
  latest delivery, which independent producers cannot promise. So a delivery in a chain states the glob, and `by_id` opts out.

## Hashing on all cores

Reading a footer holds the interpreter lock, so threads do not help with small files. From 4,000 files, the command starts
processes. For 20,000 files of 10 rows, `block list` (threads) took 6.7 s on three cores, and `delivery create` 4.0 s, or 7.2 s on one core.

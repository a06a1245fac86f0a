# The hash index as runs on disk

## Problem

The search for repeated rows kept one sorted array of all samples (25 million entries at 40 billion rows) and a
dictionary with a tuple for each block, in the leader's memory. Every commit copied that dictionary, listed the small
blocks, and sorted their lowest hashes: 6 million at 1.5 million files. One repeated sampled hash made it sort all blocks
six times. Afterwards it merged the whole array again (1.5 s), and a new leader rebuilt it inside its first commit.

## Design

- A *run* is a set of constant arrays: entries, the blocks' lowest hashes, one record for each block, and a Bloom filter.
  The index is a list of runs. A run is merged with the later ones once they are three times as large, up to 4 million
  entries, so no merge and no removal rewrites more than that.
- The statistical tests needed only two things from the committed blocks: the entries that share a hash with the delivery,
  and a few totals. `matches.py` extracts the first, and the totals are updated by the delivery's own look-up.
- A sample depends only on a block's bytes and the settings. So a run cannot be stale, only incomplete, and "is this index
  current?" is a comparison of block ids with the snapshot's table. The file list has the table's digest, which saves that
  comparison after a restart.
- The old computation is `tests/support/full_comparison.py`, the oracle of `test_hash_index.py`.

## Options

| Option | Result |
|---|---|
| Map the saved files instead of reading them | Rejected: damage after the checksum would reach a commit, and truncation would be a SIGBUS. A copy without a name is mapped instead; see [leader-memory.md](leader-memory.md) |
| One run, merged in idle time, as before | It would write 570 MB each night on each coordinator, and a second commit would wait for it |
| Tombstones for removed blocks | Not built. A removal rewrites its runs in idle time, and subtracts its entries from the totals |
| Runs with different sampling rates | The totals would need a full pass each night. New files are sampled at the index's rate instead, which is lowered in idle time once it is 10% too high |
| Filter words read in chunks of 32,768 hashes | 500,000 look-ups: 0.156 s in 13 runs before, 0.118 s in 17 runs after |
| Runs in anonymous mappings, and a limit of 4 million entries instead of 8 | Peak memory while 570 MiB are built: 931 MiB before, 878 after, with about 150 for the process itself |
| 16,384 blocks in an exchange | It stalled the event loop for 0.45 to 0.65 s, so it is 8,192 |

With 1.5 million blocks and 25 million entries, in CPU time on a busy machine:

| Step | Seconds |
|---|---|
| Comparison of 800 files of 27,000 rows; with one repeated hash | 0.027; 0.025 |
| The same for 800 files of a million rows | 0.118; 0.115 |
| Adding them to the index, after the job | 0.009; 0.20 |
| Comparison of all blocks in a first commit | 1.8 |

A worker takes 0.095 s for a new file of a million rows and 19 columns, of which 0.017 are hashing and the rest decoding.
It was not changed.

Small new files used to be hashed twice: once for their lowest hashes, and once to search for those of all small files. The
first request now has the search of the committed ones, which nearly always covers the new ones too. A first version judged
that from the small files alone, and so missed a small file whose rows were divided between a small and a large one.

## Differences from the old computation

- The pair test's budget of a million matches no longer counts each entry's match with itself, which had turned the test
  off among the new files of any delivery with more than a million entries.
- A file that is not small is no longer reported because small files happen to have its lowest hashes.
- Ties in the compaction search are in path order, which is the same on every coordinator.

## What still visits all blocks

- The compaction search, if every sampled row of a new file, and its lowest hash, is in kept files. That is a real
  compaction, or data with so few distinct rows that all recur, in which case it happens every night. Idle time then
  sorts the blocks for it; see [settled-blocks.md](settled-blocks.md).
- One vectorized pass over the runs, if two files share more than 13 sampled rows.
- The lowest hashes above the sampling rate, which are many only if most files have fewer than four sampled rows.

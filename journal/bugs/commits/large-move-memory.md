# Each large move left a copy of the block table (partly open)

- **Found by:** A developer (a model), in a benchmark of 1.5 million files.
- **Showed:** The leader reached 2.2 GiB in a second large move. With 20,000 files, block tables took 76 bytes for each
  file at first, and 830 after five moves.
- **Cause:** The eight cached snapshots were assumed to share their buckets, but a large change replaces nearly all. A
  moved block also differs between the snapshot and the workers' table, and lists its former locations.
- **Fix:** A commit evicts the snapshots that precede the last change of over 16,384 blocks. In the test, at most two
  tables remain instead of 3.7.
- **Remains:** The second table, which an `xfail` test shows. Sharing it needs former locations apart from the stored
  blocks, which is a new format. The full-size benchmark was not run again, so the peak may still exceed 2 GiB.
- **Cost:** A job on an evicted snapshot replays the log; not measured.
- **Test:** `tests/store/test_large_moves.py`.

# A later file with the bytes of a committed one was taken for its replica

- **Found by:** the developers, in a search for the commits that let two files with equal bytes count once without a refusal.
- **Showed:** With worker-local paths, one worker's late claim of Monday was committed. On Tuesday another worker wrote an equal record, and the commit was `unchanged`.
- **Cause:** Scans and lists asked about equal small files only if their block was new.
- **Fix:** Without a row count, they also ask if a committed block of up to 1,000 rows gains a holder beyond `--replicas` (`iterate_coincident_copies`).
  The copies of a repair or a rebalancing are named after the block's id, and do not count.
- **Cost:** A further copy of such a file that an operator makes by hand needs `--expect-rows` once.
- **Test:** `tests/datasets/scenarios/scans.txt` and `lists.txt`, the scenarios of a small file with the bytes of a committed one.

# A delayed night undid a removal, or published a later delivery of equal size

- **Found by.** Independent testers (models), on commits and nights.
- **Scripts.** None; they wrote the tests.
- **Cause.** The coordinator compared a request only with the latest snapshot.
- **Fix.** `nightly.sh` sends the preceding night's snapshot as `base`. The commit is `stale_parent` if a later snapshot
  satisfies its statement with other rows, or if it has no new file and reinstates a block of the base.
- **Cost.** Timely nights with the same evidence need `--parent` or hashes. Such a commit loads the later snapshots of
  equal size; not measured.
- **Tests.** `coordinator/test_commit_base.py`, `end_to_end/test_second_model_night.py` and `test_night_order_variants.py`.

## What cannot be detected

In each pair, the store, the disks and the request without hashes are the same.

| Timely | Delayed | Result |
|---|---|---|
| Night 2 delivers a file, and model A commits it | Night 3 corrects night 2's file before any commit, and A commits it | Published |
| A commits night 2's rewrite, and B repeats `--expect-rows N --remove '*'` | A skips night 2, and commits night 3's rewrite of equal size | Refused |
| A commit removes a file, and then night 2 reinstates it | Night 2 keeps the file, and night 3 removes it | Refused |
| A commit without `--base` repeats night 1, and night 2 is a correction of equal size | That commit records an unchanged night 2, and night 3 is the correction | Published |
| Two commits add files 1 and 2. A first night then removes file 1, which stays on its disk, with `--expect-rows N --remove '1.*'` | A commits file 1 with those options, and then file 2. B's night 1 would remove a file that must stay | Refused |
| Two commits add files 1 and 2. A first night then has an empty incremental list and `--remove` | That night lies between the two commits | Refused |
| Commits record nights 2 and 3 with equal statements, and a weekly model runs night 3 | A nightly model runs night 2 | Refused |

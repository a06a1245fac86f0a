# An erasure omitted outputs, superseded files and stopped workers

- **Found by** an independent tester (a model): `erasure_omits_scored_output`, `erasure_omits_silent_plan_target`, `k39_erased_rows_stay_in_superseded_delivery`
  and `killed_block_vacuum_hides_erased_file`.
- **Showed:** `--erase` listed nothing while the rows were still on a worker's disk.
- **Cause:** It looked only for the erased ids, in the members' inventories. A worker with only retained files was no member, and scans skip the directory in
  which `block vacuum` hides files.
- **Fix:** `placement.erased_rows` also lists every file that no snapshot has had, the outputs of the affected snapshots, and the files of an interrupted
  vacuum. The store records the targets of plans as `other_holders`. The first version omitted a superseded file that was still at its own path, which the
  seeded test found.
- **Cost:** Superseded files of other months are listed too, since nothing shows which rows they have. A plan writes to the store if it has a new target. An
  erasure scans twice if the dataset has had a backlog.
- **Test:** `tests/end_to_end/operations/test_needed_copies.py` and `test_random_commands.py`.

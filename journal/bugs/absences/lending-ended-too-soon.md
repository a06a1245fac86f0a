# Replicas took the rows of late workers after ten minutes, and their small files at once

- **Found by:** a developer (a model), in a review of the first fix for late workers. It was known issue K44 of 0.6.0, and was not seen on real machines.
- **Showed:** With half of the workers absent for 700 s, a plan gave the others twice their rows without a mark. They would pack those as their own, and report them to the next leader.
- **Cause:** Lending ended after ten minutes, whatever that added to a replica. Files below 100,000 rows were never lent, since a task named each borrowed block in 33 bytes.
- **Fix:** A packed task has a second bit for each file, so every file is lent. After ten minutes, replicas take the rows only if those are at most a fifth of each one's part.
  One dead worker with 16 peers therefore stops being a special case, as before. The rows of many, or of a worker with a single peer, stay lent until it returns or is retired.
  Shared storage keeps the ten minutes: its files have moved for good by then, and its workers cannot be retired.
- **Rejected:** Lending without any end. Under a leader that has never seen a dead worker's files, each night's files of its peers would count as borrowed.
- **A fault of the first version:** Lending stopped all rebalancing, so while one worker was down, another got no rows back after its drain. Large files had always had that fault, and `test_zones.py` showed it once small ones were lent.
  Own rows are now rebalanced during an absence. Borrowed rows do not move, and count only against their replica as a target, so an absence alone causes no move.
- **Cost:** That effect does apply while a long absence is too large to be taken, until `dataset retire`. The protocol changes: `PackedRanges` has the marks, and `PlannedRows` no list of ids.
  The leader decodes the ids of small borrowed files once for each plan. None of this was timed.
- **Test:** `tests/coordinator/core/test_stragglers.py::test_rows_of_half_of_the_workers_are_lent_and_return`, and in `test_lending.py`, `test_small_files_are_lent_for_one_bit_each`, `test_worker_without_rows_gets_its_share_while_others_are_lent`
  and `test_long_absence_gives_a_replica_only_rows_for_which_it_has_room`.

# Uncommitted files of a silent worker were forgotten

- **Found by** an independent tester (a model): `refused_drain_succeeds_once_silent` and `missing_list_overwrites_uncommitted_file`.
- **Showed:** A refused drain succeeded once its worker had stopped, and `dataset missing` listed a copy over a stopped worker's uncommitted correction.
- **Cause:** The refusal was in no record, and `dataset missing` ignored the worker's last scan.
- **Fix:** `WorkerRecord.refused_drains` has the first uncommitted paths of each refusal, which a drain and a retirement repeat while the worker is silent.
  `dataset missing` blocks the uncommitted paths of the last scan. A leader that has no such scan refuses the list.
- **Cost:** A write for each changed verdict. A refused worker that stopped before its drain was repeated must be started again, even if its files were copied.
- **Test:** `tests/end_to_end/operations/test_needed_copies.py`, the three tests of silent workers' uncommitted and unreadable files.

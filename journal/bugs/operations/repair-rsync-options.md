# The manual's rsync commands replaced a link and kept a damaged file

- **Found by.** An independent tester (a model), on the operator's daily tools.
- **Scripts.** `restore_unlinks_linked_directory`, `delta_restore_keeps_damaged_copy`.
- **Symptom.** A worker lost seven of eight files, and a Delta replica stayed damaged.
- **Cause.** rsync transferred implied directories, and compared only sizes and times.
- **Fix.** `--no-implied-dirs`, and `-cK` for a Delta table.
- **Cost.** `-c` reads both copies.
- **Test.** `end_to_end/operations/test_worker_replacement.py`

rsync 3.5 follows no link below its destination, even with `--no-implied-dirs` or `-K`, so the first fix failed there.
The steps now name each file as the destination, at the cost of one connection for each file.

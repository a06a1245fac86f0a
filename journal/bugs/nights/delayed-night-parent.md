# A second model's delayed night committed onto the latest snapshot

- **Found by.** An independent tester (a model), on the operator's tools.
- **Scripts.** `first_night_retry_removes_later_delivery`, `first_night_without_new_files_gets_later_rows`,
  `concurrent_first_nights_are_refused`, `late_night_commits_next_rename`.
- **Symptom.** It removed a later night's file, published later rows, or committed the next delivery's rename. Of two
  concurrent first nights, one was refused.
- **Cause.** `nightly.sh` recognized a delayed removal only by its own directory's records, and read the snapshots
  before its dry run.
- **Fix.** One dry run decides. A request that delivers no new file keeps its base as the parent if it removes a file
  that may be on a disk, or is incremental and changes no listed file. Any other gets the dry run's snapshot.
- **Cost.** A dry run for each night with `--remove` (not measured). A night that only removes files that may be on a
  disk needs `--parent` if it is the first or follows a manual commit. A delayed first night beside an unlisted rename
  is refused.
- **Test.** `end_to_end/test_second_model_night.py`. A list without hashes is the same request
  whether a correction belongs to this night or to the next.
- **Also fixed.** A delayed `--reinstate` undid a later removal. A night that only reinstates now needs `--parent` if it
  is the first, or follows two other commits.
- **Open refusals** (`xfail`). A first night that repeats a committed rewrite, or finds the next delivery's rename.
- **Two missed cases.** A delayed night removed a later file whose correction was uncommitted
  (`late_night_removes_corrected_file`), or undid one commit by both removing and reinstating files
  (`late_reinstate_undoes_backlog`). Both now count as removals, so a timely night of either kind needs `--parent` after
  another commit. [The base](delayed-night-base.md) protects the one commit that follows it.

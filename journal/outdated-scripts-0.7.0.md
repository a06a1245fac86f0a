# Testers' scripts that release 0.7.0 outdates

No script was edited. Each of these stops in its set-up, because a rule of this release removes the state that it needs.

| Script | Why it cannot run |
|---|---|
| `nights/k56_equal_rows_refuse_later_night` | It needs a first commit with equal rows to pass without a row identity. [That commit now asks for one](stated-commits.md) |
| `history/leader_crash_after_commit_drops_run` | It withholds the run's write, and expects the commit to exist. [They are now one write](bugs/nights/commit-without-run.md) |
| `faults/lagging_delta_replica_rolls_back_commit` | It commits a Delta table without a version while a copy is silent. With `--table-version 2` it passes |
| `caches/time_zone_update_keeps_stored_sums` | It deletes the only worker's state directory, and restarts all nodes. That worker [cannot confirm the store](write-quorum.md), since it may have seen a later one. With `store confirm` it passes |

An independent tester (a model) ran 301 of the 311 earlier failure scripts at commit 51cc5373, and 298 passed. Two of the others are the last two above.
The third needs release 0.3.0, which the run did not provide.

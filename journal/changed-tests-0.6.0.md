# The fault tests that release 0.6.0 changed

An independent tester (a model), who wrote none of these changes, read `git diff fb86d30 57eac17d -- tests` for each test with a kill,
a pause, a silent worker, an old disk, a timeout or a full store, and for the history checker and the simulations. A verdict is by
reading, unless it names a run. The tester wrote the restorations and the fixes below, so those have had no second check.

## What was lost, and is restored

| Test | The change | Restoration, and what it found |
|---|---|---|
| `history/workload.py` | A delayed whole list kept its `parent` whenever it lacked a later file, since such a list had become a valid removal | The narrower workload hid a loss of rows. Night 2 appends a file, its holder returns with an old disk, and night 1's list is sent again: 0.5.0 refuses it, and the new rules dropped the file with exit code 0. Fixed: a list without `--previous` that adds nothing, and has an earlier snapshot's numbers of files and rows, needs `--remove`. The workload is that of 0.5.0 again |
| `test_delivery_histories.py`, `test_backlog_histories.py` | Deleted. No generator sent random lists or incremental lists any more | `datasets/test_list_histories.py` has both, with their seeds and their checks of the rows. Only a list that must commit gets `--expect-rows` or `--previous`. Three of 244 seeds failed, all with right rows; see below |
| `test_delta_histories.py` | Its port had 100 seeds for 300, 40 for 60, and one of 12 named seeds. It had no failover and no lagging copy on a new worker. After a rollback, any commit could go back a version | All are restored in `datasets/test_table_histories.py`, where only a commit that states a table or a version may go back. They pass. The new generator draws otherwise, so a named seed no longer has its original history |
| `end_to_end/delta/test_delta_failover.py`, two tests of `test_delta_copies.py` | The kills of real workers had become silent workers in one process | Seven cases in `end_to_end/delta/test_delta_failover.py`. They assert the refusal and the pooled fit, where the old ones suppressed a refusal and counted rows |
| `test_core.py`: a pending scan finds the only holder | Its reply came after 0.4 s instead of 1 s, and the scan of 35 s was deleted | The shorter time is right for a job with `--snapshot`, which 0.5.0 treated in the same way. `test_slow_check_finds_the_holder_for_a_job_that_may_not_wait` has 1 s and 35 s for a checked job |
| `test_file_evidence.py`: a restart during the scan of 8,000 files | Deleted | In `test_forgotten_commits.py`. The job is refused, or it has its snapshot's rows and lists the worker as silent |

The three seeds of the lists, each now also a scenario in `datasets/scenarios`:

- 98: a worker-local list without hashes was refused as `missing_blocks` if it named a replica that had arrived since the last commit.
- 1685: a list without hashes was refused if a file had been split, and another had taken its path. It was a regression seed of 0.5.0.
- 206: while other members were silent, an old disk renamed a block back to a worker-local path that its successor had. A later `--remove` of that path then matched both.

## What is as strict

| Test | Why |
|---|---|
| `simulation/` of the scheduler | The seeds, faults and draws are the same. The scan's promise is checked at the acceptance, and one more guard is removed |
| `history/`: `check_true_causes`, `check_required_refusals` | Stricter: two excuses are gone, and a file need only be constant until the acceptance |
| `history/`: `check_finished_deliveries` | Stricter for delivery files. It excuses a repeated `--remove` only if the latest snapshot is already that delivery's, so no wrong snapshot can pass. It would also excuse the refusal of a repeated key; the scenario "A repeated correction cannot remove its own files" covers that |
| `history/`: the producer and the oracle | No fault is gone. Half of the deliveries are now files, so a run of 15 s has half as many scans. `period(month, cycle=12)` has the estimate of `C(month)` |
| `test_returning_workers`, `test_worker_replacement`, `test_remedies`, `test_datasets`, `test_alerts`, `test_disk_cache`, `test_stored_sums`, `test_delta_tables` | Only the commits' statements and refusal codes differ. The kills, waits and comparisons of rows stay |
| `test_jobs.py`: a concurrent commit, and a fast clock | Rewritten for the check before the acceptance. Neither accepts an answer from the earlier snapshot |
| `test_hash_sample_faults`, `test_job_isolation`, `test_connection`, `test_planner`, `test_unmounted_directories`, `test_etcd_gateway`, `test_following`, `test_session`, `fuzzing/` | They follow new signatures |
| `test_large_moves`, `test_memory_limits` | An expected failure now passes. The case of 901 parameters keeps its 256 MiB; that of 1,937 has the budget that the worker now counts |
| The nightly script's tests | The interrupted, repeated and delayed nights are in `test_nightly_script.py` and `test_night_order.py`. Compared by scenario, not line by line |
| `test_commit*.py`, `test_delivery_order.py`, `test_incremental_lists.py` | Their cases of silent members and old disks are scenarios in `datasets/scenarios`. Compared by name |

## What is weaker, because a promise is

| Test | What is no longer required |
|---|---|
| Eight tests of `test_core.py`, one each of `test_stragglers.py`, `test_repeated_requests.py` and `test_commit_rules.py`, and `test_arrival_times.py` | A worker that returns after the acceptance refuses no job for its uncommitted files. The new tests require that the job has its snapshot, and lists that worker as silent |
| `test_datasets.py`: a removed file returns | It refuses the next plain commit, but no fit |
| Five former expected failures in `test_cluster_restore.py`, `test_fault_isolation.py` and `test_repeated_requests.py` | They assert [the documented behaviour](unobservable-faults.md), so the faults are not fixed. Their faults and times are the same. The test of an old image now has a commit in place of a new dataset, which no later delivery would reveal |
| `test_table_histories.py` | A stated version that changes no file may wait for a silent copy, even if another table has changed. Two of the restored histories do that, and the rows stay right |
| `test_commit_histories.py` | Its 2,400 histories compared the incremental tables with a full comparison, under the deleted rules. `datasets/test_histories.py` compares the new cache with a fresh one in 30% of the commits of 240 histories |

## `test_levels_cache.py`

Commit 4e34ebc0 moved `C(b, missing='?')` from the formulas that the cache answers to those that workers validate again. That was
right: the reply's `claim_hash_sums` hashed the label, so a cached reply would have differed. It also added a case with the same label,
which kept the cached path covered.

The reversal is right too. No reply has those sums now, and the test requires the cached reply to equal the one that a worker computes
for the other label, in its sums, maxima and labels. It passes, and `C(b)` without a label is still validated again.

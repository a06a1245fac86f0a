# Zones, plans of copies, and draining

## The problem

With 4 of 12 workers down, every job of 0.5.0 waited. Replicas existed, but nothing said where, so some block always had both copies in the failed third.
The scheduler needed no change for that. The product lacked a failure domain, a count of the blocks at risk, and a way to fix them.

## Decisions

| Question | Choice | Rejected |
|---|---|---|
| A commit with blocks in one zone | It prints their count | A refusal would stop the night exactly while a zone is down |
| A worker without a zone | It counts for none | A zone of its own would report safety that nobody has stated |
| Where zones are kept | One record for all workers, written only on a change | A record for each worker: 800 writes at the first start |
| The count | A set of keys, updated from the differences of the packed maps | A pass for each commit: 0.24 s for 300,000 files |
| Rebalancing | Only adds copies, up to a share that further copies do not change | Moves need deletions, and a plan that deletes can lose data |
| A path that the target has | Another target, or a reported cause | `dataset missing` overwrites a replaced file, which an earlier snapshot may need |
| Worker-local paths | One rsync into a temporary directory, then renames | A prefix directory needs no renames, but `--remove 'month=…/*'` would stop matching |
| A Delta table | The whole directory, onto nothing or onto a prefix of its log | Single files: without the log, no commit can follow |
| A draining worker | Leaves the plan, and takes rows only as the fallback that a warming worker already was | A separate weight in the scheduler |

## Figures

Thread CPU time, with inventories of 798 workers and two replicas, on a shared machine. Without zones, none of this runs.

| | 8,000 files | 300,000 files |
|---|---|---|
| The count in a night of 798 files | 0.004 s | 0.003 s |
| The first count of a leadership | 0.014 s | 0.24 s |
| The count after the loss of a zone (the existing indexes: 0.19 s; 8.2 s) | 0.08 s | 2.6 s |
| A repair plan for one draining worker | 0.09 s | 0.75 s |
| A rebalancing plan for 16 new workers | 0.18 s | 2.1 s |

With the emptiest worker as each target, 50,000 copies after the loss of a zone had 42,120 pairs of workers, so nearly every file needed its own rsync.
Keeping a target until it exceeds the emptiest by 5% of the mean gives 1,882 pairs, in 4.5 s instead of 2.7. Rebalancing went from 7,519 pairs to 3,044.

`benchmarks/zone_loss.py`, with 24 million rows, 6 workers, 8 clients and 3 cores, at a load average of 30 to 70 on 32 cores. The zone has the leader and an etcd member.

| Fault | Fits per second before | First 10 s | Next 10 s | Longest time without a result |
|---|---|---|---|---|
| Kill | 4.15, 3.70, 2.90 | 51%, 41%, 34% | 77%, 78%, 128% | 2.8, 3.9, 5.9 s |
| Pause | 3.35, 2.90, 3.10 | 60%, 62%, 68% | 104%, 107%, 110% | 4.5, 4.0, 4.2 s |

No job waited for the zone. All 1,183 fits were within 0.0022 standard errors of a reference fit, one of which was recomputed by a dense pass.
Every run had over half of its throughput in the second interval, but two kills missed half in the first. Shares above 100% show that the workers
are not the only limit at this size. The cause was not profiled: a coordinator and an etcd member also stop using the cores, and the machine was busy. A cluster that is bound by its workers
can reach at most 67%. A first version without busy loops on the lost cores, with 6 million rows, gave 107% to 159% in the second interval, and was discarded for that reason.

## What failed

An independent tester (a model) found three ways to lose data in the first version, which counted only blocks:

- `has_ancestor` accepts a replica that has run its own `VACUUM`, since its live files are an earlier version's. rsync then joined two logs. A target's last version must now be in the source's log.
  A `VACUUM` between the plan and the copy still joins them, and the last checksum alone accepted the result. So `has_ancestor` compares all versions that both logs have, and a record keeps 32 more checksums.
  That window forgot the difference after 32 versions. The exact check needs none: a log that continues the committed version has every
  later removal, so a committed file that the copy has, and that its log never mentions, refuses the commit.
  Different live files at the same last change need no such window. Requiring the log to mention each removal was not built, since tombstones expire.
- A file in the script's temporary directory counted as a holder, and a commit then advised deleting it. Temporary files no longer count.
- A drain passed for the only copy of a log. A log now counts like a block.

The same tester found that retained blocks were repaired only when their holders drained. A plan now covers all unexpired snapshots.

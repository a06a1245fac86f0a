# A briefly paused worker confirmed an old store

- **Found by.** An independent tester (a model), on the operator's tools.
- **Scripts.** `one_worker_confirms_old_store`, with two workers.
- **Symptom.** One of two workers was paused during a write. After the store was replaced by an earlier image, and
  with the other worker down, the leader served it.
- **Cause.** A worker reported a recent leader after any pause of less than 30 s, in which another leader can write.
- **Fix.** A pause of over 1.75 s voids that report, until the connection to the leader has outlasted the pause.
- **Cost.** If half of the workers are down and all others were paused across a restart, it needs `store confirm`.
- **Test.** `store/test_cluster_restore.py`

## What cannot be detected

In each pair, the coordinator and the connected workers have the same disks and memory, and receive the same messages.

| The store must serve | The store is old |
|---|---|
| Of three workers, C is lost. All others restart (J2) | A and B stop. A job is accepted, which only C sees. C is lost, the coordinator's disk is rolled back, and all others restart |
| Of two workers, B is lost. The coordinator's machine reboots within 30 s, and answers A nothing meanwhile (J2) | A is cut off. A commit reaches B. B is lost, and the coordinator returns from an earlier image, all within 30 s |

So only refusing the write could prevent the second column.

| Option | Why it was rejected, by reasoning |
|---|---|
| Acknowledge a write once a majority of the workers has saved its revision | A cluster of two workers stops when it loses one (J10). A job is no longer accepted and delayed while most workers are down (J3), nor completed by one of three replicas (J2) |
| Once half of them have | It changes nothing for two workers, and still breaks J2 and J3 |
| Delay writes until the 30 s of the absent workers have expired | It stalls every job for 30 s when one of two workers fails, and does not cover the cold start |

Requiring a strict majority with etcd too, as [with SQLite](minority-confirms-old-store.md), was tried for the second pair. It
refuses the old image, but a cluster with one of two workers down then never serves after its coordinators restart (J2, J10):
`test_restart_needs_only_one_worker_that_kept_running` and one more test failed. It was reverted. Not tried: a confirmed leader could
record the start times of the etcd processes, and half of the workers would suffice only while one of those still runs.

The store answers `store_behind` as soon as a worker that saw the write connects.

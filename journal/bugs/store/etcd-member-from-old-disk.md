# An etcd member from an old disk made the members' content differ

- **Found by:** an independent tester (a model): `k7_etcd_member_from_old_disk_loses_result`.
- **Showed:** Member 2 was down during a fit. Member 1 returned from an earlier image, and formed a majority with member 2. The leader answered `store_behind`, also once member 0 was back.
- **Cause:** Raft assumes that a member keeps its log. Member 0 did not stop: it kept the result, skipped as many entries of the new log as it had applied, and applied the rest.
  All three then reported the same index and no error. That had two further effects, since a transaction compared only the leader's key:
  - The leader of the majority overwrote the head on member 0, the only one with the result.
  - A coordinator that first reached member 0 could lead. Its writes gave the other two a current head, so that no worker could reveal what they lacked.
- **Fix:** A campaign compares the head too, so a leadership changes only the members whose head it has read. It does not start if a member has another head, unless a majority has this one.
  The third member stays intact, and the manual recovers the store from it with `force-new-cluster`.
  The first procedure read it while all three ran. In 8 of 12 runs it never became ready then, apparently because it follows the new log only if both logs have one term at its last entry.
- **Still open:** The script fails, because that recovery needs an operator. It also needs the third member's database to have the write, which etcd saves up to 0.1 s after its log, and it must precede a snapshot from the majority.

  | Option | Why not |
  |---|---|
  | Refuse to start the member | Members 1 and 2 have the same disks as if member 0 had stopped before any write. Refusing both would stop etcd whenever a member restarts beside a lost machine |
  | Confirm a write only on all three members | The loss of one machine would stop all writes |
  | Replay the write from the leader's memory | Each member's machine has been down in this history, so in a deployment no coordinator's process has survived |
  | Copy member 0's entries to the others through etcd | Their revisions and leases would still differ, and a paged read uses one revision on any member. With a longer lag, member 0 applies no new entry at all |
- **Cost:** A campaign without a handover makes one read of the head, and then one on each member at once. It waits for a majority, or for 1 s without one.
- **Test:** `tests/store/test_old_etcd_disk.py`, with an expected failure for the recovery without an operator.

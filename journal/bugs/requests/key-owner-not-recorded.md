# The owner of a commit's key was not recorded

- **Found by:** an independent tester (a model): `upgrade_forgets_key_of_unchanged_commit`, `delivery_name_captures_anothers_key`.
- **Showed:** After the upgrade, a named token's key of an unchanged commit committed later files. A delivery that bob named `night-2@alice` answered alice's first commit with the key `night-2`.
- **Cause:** The owner was inferred from the snapshot's summary, and only for the plain name.
- **Fix:** `DeliveryRecord.submitter` is saved, and a key skips another submitter's delivery. An unchanged commit of format 5 has no known owner, and answers its plain key as it did in 0.6.0.
- **Cost:** One stored field. The key of an administrator or of a run has no owner. At first any delivery of that name answered it, and now it skips a named token's stated name or own key. Every token that may run a night still shares the keys of runs, so that another can repeat its call. An unchanged commit of format 4 counts as that of its snapshot's submitter.
- **Test:** `tests/compatibility/test_commits.py`.

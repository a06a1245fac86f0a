# A backlog without a net change ended a hold

- **Found by:** an independent tester (a model): `unchanged_backlog_ends_hold`.
- **Showed:** After a restart, the next night was published with the held file, which had 35% too many claims.
- **Cause:** The backlog's deliveries got the held snapshot, and their blocks were subtracted from those of the held
  delivery.
- **Fix:** Only the deliveries of the commit that made a snapshot share its additions.
- **Cost:** None.
- **Test:** `test_backlog_without_a_net_change_ends_no_hold` in `tests/end_to_end/nights/test_run_faults.py`.

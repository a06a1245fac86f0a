# An import reopened the hold of an undone update

- **Found by:** an independent tester (a model): `recovery_reopens_hold_of_undone_update`.
- **Showed:** After a restore, a published night came back as held, and so did all later ones.
- **Cause:** An imported hold never recorded that an update may have caused it, and an imported publication ended no hold.
- **Fix:** The document's `changed_options` show the update. An imported result that no hold stops ends the suspended ones, as its run did.
- **Cost:** None.
- **Test:** `tests/end_to_end/nights/test_run_faults.py`.

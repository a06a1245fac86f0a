# An idempotency key was a delivery's name, without an owner or a check

- **Found by:** an independent tester (a model): `commit_key_escapes_output_directory`, `other_submitters_key_refits_old_snapshot`, `retention_deletes_committed_delivery_name`, `retention_breaks_next_nights_order`, `delivery_name_disables_tag`.
- **Showed:** The key `../MODEL/NIGHT` wrote into another model's directory. A second submitter's key refitted the first one's snapshot. A job's expiry deleted a night's name. A delivery's name made a tag unusable.
- **Cause:** The key was used as it was, and a job's expiry deleted whichever delivery had that name.
- **Fix:** `commits/keys.py` gives each key a name: `KEY@NAME` for a token with its own keys, and a digest if `check_delivery_name` refuses the text. An expiry only marks the delivery, and the key's next commit is `KEY~2`. A commit refuses the name of a tag or a snapshot, and the client writes no file for an earlier release's name with a slash.
- **Cost:** Such a token must pass `--name` to get exactly that name.
- **Test:** `tests/coordinator/jobs/test_repeated_requests.py`, `test_delivery_cannot_take_the_name_of_a_tag_or_an_invalid_one`.

# The nightly script guessed the order of nights

- **Found by:** an independent tester (a model): `missed_nightly_call_drops_night`, `nightly_script_accepts_empty_list`,
  `incremental_correction_is_out_of_order`, `parent_night_leaves_no_order`, `k18_delayed_night_takes_manual_commit`.
- **Showed:** A missed night was dropped for good, a correction was refused, and a delayed night was published with a later
  night's files.
- **Cause:** The last night that had been called became the commit's `previous`, which turned off the search for unlisted files.
  Nights with `--parent` and commits by hand had no place in the order.
- **Fix:** `--previous-night` only refuses. A stated `--previous` stands for that night's last correction. Every night is saved
  with its delivery, and a delivery whose name differs from the night's only in its numbers counts as a night. An empty list needs
  a count beside unlisted files. A commit by hand [without such a name](../../stated-commits.md#what-remains) still has no order.
- **Cost:** An incremental night beside a later night's files needs `--previous` or `--expect-rows`.
- **Test:** `tests/end_to_end/nights/test_night_order.py`.

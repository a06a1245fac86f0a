# A repeated commit with `--remove` was refused

- **Found by:** an independent tester (a model), on histories. An earlier fix of this release caused it.
- **Scripts:** `repeated_key_with_remove_is_refused`, `repeated_night_with_remove_is_refused`, `repeated_key_with_reinstate_is_refused`.
- **Showed:** `reused_key` for the exact repetition of a rewrite, so its night could not be repeated.
- **Cause:** the glob was applied to the key's own snapshot, where it matched the new files.
- **Fix:** a repetition compares the disks with that snapshot without `--remove`. `--reinstate` counts only for a file that has arrived since.
- **Cost:** not measured.
- **Test:** `test_repeated_key_does_not_apply_remove_to_its_own_snapshot`, `test_repeated_key_reinstates_only_a_file_that_has_arrived_again`.

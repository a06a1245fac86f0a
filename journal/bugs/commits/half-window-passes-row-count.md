# Half of a moved window passes its row count (open)

- **Found by:** an independent tester (a model), in a recorded history.
- **Showed:** with equal months, an old disk and only `--expect-rows`, a night published one part of
  the expired month in place of one part of the new month.
- **Cause:** a finished delivery that replaces one part leaves the same files and sends the same request.
- **Fix:** none. `--remove` for the expired month, or a list of files, refuses the mixture.
- **Test:** the xfail `test_half_of_a_moved_window_does_not_pass_its_row_count`.

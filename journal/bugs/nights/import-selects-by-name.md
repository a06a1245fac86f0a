# `model import` selected and ordered files by their names

- **Found by:** an independent tester (a model): `recovery_skips_results_of_unnamed_runs`, `saved_fit_blocks_every_night`,
  `upgrade_from_0_3_publishes_held_night`, `import_fails_on_long_name`.
- **Showed:** Results named by snapshot ids were skipped, and the latest result was night 3 of 8. `approved-v1.json` became a
  night that blocked all others. A held night of 0.3.0 was skipped, and its rows were published. A name of 250 bytes failed
  the import.
- **Cause:** The nightly script's rules applied to every directory, and its records were opened without a listing.
- **Fix:** Only a directory with the script's records is ordered by name. Any other is imported whole, in the order of its
  jobs, and gives no night. A file without records is no night if it sorts after the script's first, and a held file needs no
  records.
- **Cost:** An import reads every file that the history has not published.
- **Test:** `test_recovery_orders_results_without_names_by_time` in `tests/end_to_end/nights/test_run_faults.py`, and
  `tests/client/test_night_directories.py`.

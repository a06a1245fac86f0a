# The recovery after a restore lost holds and acceptances

- **Found by:** an independent tester (a model): `recovery_publishes_held_delivery`, `recovery_leaves_published_result_held`.
- **Showed:** A night that was held after the backup was published with the next one. One that was accepted after the backup
  stayed held.
- **Cause:** The output directory had no record of either.
- **Fix:** `--output-dir` writes `.held/NIGHT` and `.accepted/NIGHT`, and the import opens and ends holds from them.
- **Cost:** A held result is downloaded too.
- **Test:** `test_recovery_restores_a_hold` and `test_recovery_restores_an_acceptance` in
  `tests/end_to_end/nights/test_run_faults.py`.

# A resumed run judged a saved result again

- **Found by:** an independent tester (a model): `restart_publishes_held_result`.
- **Showed:** A held result was published after the limits were widened and the leader restarted.
- **Cause:** A resumed run started without results.
- **Fix:** The write of a verdict also adds its model to the run's `judged_models`.
- **Cost:** The run's record joins each write of results.
- **Test:** `test_resumed_run_keeps_a_saved_verdict` in `tests/end_to_end/nights/test_run_order.py`.

# A hold did not apply to the other models of its run

- **Found by:** an independent tester (a model): `new_model_publishes_delivery_held_in_same_run`,
  `result_of_held_snapshot_has_no_warning`.
- **Showed:** A new model published the night without claims, and another model's file did not name the hold.
- **Cause:** Each model was judged as soon as its own job ended.
- **Fix:** A result within its limits waits for every verdict of its run that may open a hold. If its document then lacks a
  hold, the model is fitted again.
- **Cost:** A run publishes nothing until its slowest refit with limits has ended. On a held night, each other model has a
  second job.
- **Test:** `test_hold_applies_to_the_other_models_of_its_own_run` in `tests/end_to_end/nights/test_held_deliveries.py`.

# A refit reordered its levels

- **Found by:** an independent tester (a model), on the core.
- **Shown:** `refit_reorders_levels`: bands were out of order after one left and another arrived.
- **Cause:** Without a new level, the refit kept the order of `approved_levels`, to which later levels are appended.
- **Fix:** A refit always has the order that a `fit` gives.
- **Cost:** None.
- **Tests:** `test_bands_keep_their_order_after_one_left_and_another_arrived`.

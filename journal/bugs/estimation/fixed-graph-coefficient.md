# `verify --recompute` rejects a graph coefficient that is fixed at 0

- **Found by:** An independent tester (a model).
- **Showed:** A correct fit was rejected if no `mrf()` label with rows had a neighbour.
- **Cause:** The constraint fixes that coefficient, so its drift was one rounding error over another.
- **Fix:** Its unit is the deviation of the term's prior.
- **Cost:** None.
- **Test:** `test_refit_in_which_every_graph_label_is_new_is_verified`, formerly xfail.

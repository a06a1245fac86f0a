# A fallback with `within` refused a new label of another parent

- **Found by:** an independent tester (a model): `within_with_fallback_refuses_new_label`.
- **Showed:** A refit was refused because the fallback postcode had rows in two districts, which no postcode had.
- **Cause:** Workers know one effect for each level of a block, and the nesting was checked after the merge into the fallback.
- **Fix:** In that case the block has a level for each label that the fallback takes. They share the fallback's parameter, and have their own parents, as in `predict` and in the dense form.
- **Cost:** Such a fit has two more exchanges, and all its labels count toward the limit of 100,000 levels.
- **Test:** `test_fallback_of_several_parents_has_the_result_of_the_dense_form`.

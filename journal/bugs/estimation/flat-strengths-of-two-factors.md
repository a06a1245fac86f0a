# Two wide factors are refused if the criterion of a parent is flat

- **Found by:** An independent tester (a model).
- **Showed:** `not_converged` after 200 rounds, with billions of claims and a parent without a variance, or beside a fixed term that determines the parent.
- **Cause:** The gradient of that strength was sampling noise or a rounding error, so its step was +3 or -3 at random. It also spoiled the steps of the others.
- **Fix:** A weak term of the smaller block takes a correction of its trace only if that is significant. A term whose effects are rounding errors gets no variance, as in a dense fit, and leaves the joint step.
- **Cost:** Below 0.001 degrees of freedom, such a term can have the trace of the completion, which is within three standard errors of the samples.
- **Test:** `test_flat_parents_have_one_result_with_billions_of_claims`, `test_parent_that_a_fixed_term_determines_has_one_result`.

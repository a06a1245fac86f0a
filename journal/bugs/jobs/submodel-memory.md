# Folds and term tests exhausted the leader's memory

- **Found by:** An independent tester (a model), on stress. Scripts: `cross_validation_ends_every_leader`,
  `term_tests_exhaust_leader_memory`.
- **Showed:** A path of 420 fits exceeded 1 GiB, and `terms` with 1,040 parameters 1.5 GiB.
- **Cause:** All submodels held their dense matrices at once.
- **Fix:** They iterate in batches of about 256 MiB, or singly if one is larger, and keep only their figures.
- **Cost:** Large models share fewer passes. Not measured.
- **Test:** `tests/programs/selection/test_submodel_memory.py`.

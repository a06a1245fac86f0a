# A declared order was lost

- **Found by:** an independent tester (a model), on commits: `commits/declared_order_is_lost`.
- **Symptom:** After a commit that replaced every file, `low<medium<high` was plain text.
- **Cause:** The declared type was kept without its categories.
- **Fix:** The order is kept too.
- **Cost:** None.
- **Test:** `tests/datasets/test_schemas.py::test_declared_order_outlasts_the_replacement_of_every_file`.

# A lasso with a unique minimum was refused

- **Found by:** An independent tester (a model), on statistics. Scripts: `unique_lasso_is_refused`.
- **Showed:** Two equal columns, both 0 and without slack, gave `ill_conditioned`.
- **Cause:** The certificate let both move in either direction.
- **Fix:** It takes its norm from a matrix that is at most the information on the cone of their possible signs.
- **Cost:** Not measured.
- **Test:** `tests/programs/penalties/test_lasso_uniqueness.py`.

# A score test refused a term that overlaps the model

- **Found by:** An independent tester (a model), on statistics. Scripts: `score_test_refuses_overlapping_term`.
- **Showed:** `poly(age, 3)` beside `poly(age, 2)` refused the whole job as `aliasing`.
- **Cause:** Candidates went through the fit's check for proportional columns.
- **Fix:** They skip it, since the test counts the new columns.
- **Cost:** None.
- **Test:** `tests/programs/inference/test_uncentred_terms.py`.

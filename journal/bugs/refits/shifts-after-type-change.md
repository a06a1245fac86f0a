# A declared type gave an unchanged factor large shifts

- **Found by:** an independent tester (a model), on clients, as a lead.
- **Symptom:** After `--column-type k=text`, `fit --previous` listed shifts of over 10 standard errors, and every level
  as added and removed.
- **Cause:** The level 1 did not match the label `'1'`, so it got the reference's coefficient.
- **Fix:** A label without a level matches an otherwise unmatched level with the same text.
- **Cost:** Not measured.
- **Test:** `tests/programs/refit/test_refit_changes.py`.

# A search for a coefficient applied to the next model

- **Found by:** an independent tester (a model), in a browser.
- **Showed:** "No coefficient matches" for a model that had just been opened.
- **Cause:** All models shared one search text.
- **Fix:** A change of the view clears it.
- **Cost:** None.
- **Test:** `test_search_for_a_coefficient_does_not_apply_to_the_next_model` in `tests/coordinator/dashboard/test_page.py`.

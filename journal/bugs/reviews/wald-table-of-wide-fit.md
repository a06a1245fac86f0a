# A wide fit's Wald table lacked terms without a reason

- **Found by:** an independent tester (a model), in a browser.
- **Showed:** Neither the wide factor nor a smooth term had a row, and the note did not mention them.
- **Cause:** The note on shrunk terms points to `fewround terms`, which has no wide fits, so it was left out.
- **Fix:** A wide fit has its own note.
- **Cost:** None.
- **Test:** `test_wald_table_of_a_wide_fit_states_why_it_lacks_terms` in `tests/results/test_page.py`.

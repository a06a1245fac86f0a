# The summary omitted the models of a dataset without a delivery

- **Found by:** an independent tester (a model), in a browser.
- **Showed:** A green "All 3 models are published" beside a fourth model that had never run.
- **Cause:** `summarizeNights` counted only the datasets that have a night.
- **Fix:** It counts all models. One without a night is "not run".
- **Cost:** None.
- **Test:** `test_model_of_a_dataset_without_a_delivery_counts_as_unpublished` in `tests/coordinator/dashboard/test_page.py`.

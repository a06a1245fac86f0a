# An order that no file stores was replaced by the alphabet

- **Found by:** an independent tester (a model), on clients: `plain_encoding_drops_category_order`.
- **Symptom:** With `use_dictionary=False`, the reference of an ordered categorical changed from `low` to `high`.
- **Cause:** Only a dictionary page has the order, and its absence was ignored.
- **Fix:** The schema records it. A model that needs the order is refused until `levels`, a reference or `--column-type`
  states it.
- **Cost:** Not measured.
- **Test:** `tests/model/test_text_labels.py::test_order_that_no_file_stores_is_not_guessed`.

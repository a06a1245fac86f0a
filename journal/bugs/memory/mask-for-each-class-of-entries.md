# A refit after late claims built a mask of all entries for each class

- **Found by:** an independent tester (a model).
- **Showed:** A refit of `I(claims / exposure) ~ C(month) + ...` with `--max-rate-change` took over 6 GiB on 38 million rows with 730 distinct exposures.
- **Cause:** `list_entry_classes` returned (months × exposures) masks of (files × exposures) bytes, and `DeliveryRequest.can_use_segment` built them only to count them.
- **Fix:** `find_entry_classes` returns one class for each entry, from the segment reader's function. `sum_by_entry` creates one mask at a time.
- **Cost:** None.
- **Test:** `tests/memory/test_segment_passes.py::test_classes_of_entries_are_counted_without_a_mask_for_each`.

# A few duplicate rows disabled the checks for repeats

- **Found by:** an independent tester (a model), on commits.
- **Scripts:** `doubled_file_in_first_commit`, `one_duplicate_row_disables_doubled_check`,
  `few_duplicate_identifiers_disable_overlap_check`, `keyless_partial_repeat`,
  `compaction_with_new_input_doubles_rows`.
- **Showed:** doubled and overlapping keyless files committed: about 5 standard errors.
- **Cause:** the checks needed perfectly distinct rows, and took their reference and the inputs of a compaction only
  from committed files.
- **Fix:** an identifier may repeat where whole rows do, in up to 1% of a file. Without one, rows count as distinct
  with up to 0.1% of duplicates, and an overlap must be 50 times as frequent as they are. Other new files serve as a
  reference, and as inputs of the 16 largest candidates for a compaction.
- **Tried:** a tolerance of 0.5% alone refused 21 of 200 correct files of freMTPL2 without its identifier.
- **Cost:** speed was not measured.
- **Test:** `tests/datasets/test_repeats.py`.

# A first commit accepted a partial retry

- **Found by:** an independent tester (a model): `k14_first_commit_counts_repeats_twice`.
- **Showed:** A second file had half of the first one's rows again. The snapshot had 80,000 rows of 60,000 policies.
- **Cause:** The commit that chooses the row identity refused only files of which every row occurs twice.
- **Fix:** It also refuses two files that share a quarter of the smaller one's sampled rows, and more than the dataset's other repeats explain, and asks for the identity
  (`hash_index/repeats.py`). [The attempts](../../remaining-repeats.md#a-first-commit) have the rule's numbers.
- **Cost:** Two files of distinct records that overlap so far, such as exactly two periods without a key or a column for the period, need `--row-identity none` in their first commit.
  A first commit with repeats sorts its pairs once more. Later commits do nothing new.
- **Test:** `test_first_commit_refuses_a_partial_retry`, `test_first_commit_refuses_a_file_that_repeats_half_of_another`.

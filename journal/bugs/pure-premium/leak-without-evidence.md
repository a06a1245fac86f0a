# A pure premium accepted a leak that it could not see

- **Found by:** an independent tester (a model), on the fixes to results. Scripts: `leak_check_misses_other_dataset split`,
  `frequency_filter_hides_leak`, `edited_training_subset_is_refused`, `absent_filter_column_hides_holdout`, `equal_hashes_count_as_conflict`.
- **Showed:** A severity model had seen the evaluated claims through another dataset, a small overlap of frames, or beside a frequency
  model with a `where`. An edited training subset and some common holdouts were refused.
- **Cause:** The check accepted whatever it could not show to be a leak, and judged frames by a significance test of 512 hashes.
- **Fix:** It now accepts only on evidence: the severity model's data, or the evaluated data, have no other claims than the frequency
  model's, or the severity's conditions exclude the evaluated claims. Blocks show that for snapshots of any dataset, and
  `claim_digests` for frames. Conditions count conjunct by conjunct, so an absent column voids only its own. A hashed timestamp
  counts as the severity's date if every evaluated one is a midnight.
- **Rejected:** A hash of every claim. Results would grow with the rows, and fixed settlement amounts match by chance.
- **Cost:** On new rows, a severity model of a dataset or frame with only some training claims needs a `where` or `holdout`
  that excludes them. [Other correct models were refused too](training-claims-refused-as-leak.md). A holdout that hashes the frequency's date and the severity's timestamp is still refused: the severity's
  result is the same whether or not its times were midnights. A log-link fit of a frame reads every numeric column once:
  0.29 s against 0.12 s for two of 50 columns of a million rows.
- **No fix from the records:** The severity is fitted to files A and B. B is removed, and the frequency is fitted. C arrives with
  another name and row count, and is evaluated. C is either the next month of a rolling window, or most of B's rows. B's bytes are
  gone, and its record has only a hash and a row count. A refusal would leave a rolling window with an older severity model no
  remedy, so this is accepted, and the report says that the severity model may have been fitted to the rows. Storing the
  commit's sampled row hashes of each removed file would find a C with unchanged values, and was not tried.
- **Tests:** `programs/test_pure_premium_frames.py`, `end_to_end/test_pure_premium_checks.py`.

# Lists skipped deliveries, and missed renamed or split files

- **Found by:** an independent tester (a model), on commits, recorded histories and the operator's tools.
- **Scripts:** `incremental_skips_delivery`, `incremental_rename_is_refused`,
  `incremental_list_is_accepted_without_its_path`, `split_delivery_fails_producer_list`.
- **Showed:** a snapshot had January and March: 9.8 standard errors. Correct lists were refused.
- **Cause:** an incremental list left out all unlisted new files, and implied a renamed block's former path. New
  blocks were matched only by name.
- **Fix:** an unlisted new file that is not later than the listed ones is `skipped_files`. The implied entry is the
  present path, and a listed hash selects its pieces.
- **Cost:** a stray file blocks incremental commits until it is listed or deleted.
- **Test:** `tests/coordinator/test_commit_evidence.py`.

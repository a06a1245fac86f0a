# An incremental list skipped an unreadable delivery

- **Found by:** an independent tester (a model), on histories.
- **Scripts:** `incremental_skips_truncated_delivery`.
- **Showed:** the night after a refused one committed without its rows (15 SE).
- **Cause:** only readable files of answering workers were examined.
- **Fix:** an earlier unreadable path without a readable copy is `skipped_files`, and the list does not waive as many silent members as there are replicas.
- **Cost:** both cases need `--expect-rows`.
- **Test:** `tests/coordinator/test_commit_evidence.py`: `test_incremental_list_skips_no_unreadable_delivery`.

# A night had no single current snapshot

- **Found by.** An independent tester (a model), on the store and the nightly script.
- **Scripts.** `night_retry_with_new_list_path_changes_snapshot`, `repeat_publishes_superseded_attempt`,
  `next_delivery_blocks_night_retry`, `accept_job_deletes_reviewed_result`, `corrected_list_makes_night_exit_one`,
  `night_with_json_option_never_publishes`.
- **Symptom.** A repeated call published other rows, deleted the result under review, or failed for good.
- **Cause.** Attempts were identified by the words of the call, and each one committed again and parsed text.
- **Fix.** `.NIGHT.attempts` records the snapshot of each explicit key, and only the last is current. A retry only
  checks for corrections. `ACCEPT_JOB` publishes the reviewed file without the cluster.
- **Cost.** The script needs `python3` to read JSON. Its time was not measured.
- **Test.** `end_to_end/nights/test_nightly_script.py`, `compatibility/test_nights.py`

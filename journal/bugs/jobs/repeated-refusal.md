# A repeated key kept or reran the wrong refusals

- **Found by:** An independent tester (a model), on faults around commits.
- **Scripts:** `faults/repeated_key_keeps_resolved_refusal`, `faults/repeated_key_reruns_refused_refit`.
- **Symptom:** A key returned a refusal for a missing `sketch_key_file` after the remedy. A final refusal of `refit
  --commit` ran again each time.
- **Cause:** The first had the final code `invalid_model`. The second was compared with the new job's snapshot, which
  is empty before its commit.
- **Fix:** The retryable code `invalid_configuration`. A dry run of the key's commit decides whether the files have
  changed.
- **Cost:** A changed reason code, and one scan for such a repetition.
- **Test:** `tests/coordinator/jobs/test_repeated_requests.py`.

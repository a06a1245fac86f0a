# Edited results were used

- **Found by** an independent tester (a model), on clients: `jobs_accept_edited_coefficients`,
  `python_accepts_edited_coefficients`, `penalized_fit_accepts_edited_coefficients`, `verify_misses_edited_design`,
  `verify_misses_edited_deviance_and_block_id`.
- **Symptom:** An edited estimate, level, deviance or block id gave other prices or tests.
- **Cause:** Only redundant fields were checked, and only by four commands.
- **Fix:** A result has a checksum, which each use verifies. It covers blocks by their digest, so it is equal in both
  forms, and does not cover paths. A result without one gets the earlier checks.
- **Cost:** not measured.
- **Test:** `tests/end_to_end/jobs/test_result_outcomes.py`.

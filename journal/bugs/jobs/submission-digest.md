# A submission's digest matched too much and too little

- **Found by:** An independent tester (a model), on recorded histories and on upgrades.
- **Scripts:** `history/key_ignores_content_of_saved_fit`, `operator/refit_key_conflicts_after_upgrade`.
- **Symptom:** A key returned its job for a saved fit with another filter. A refit that 0.3.0 had accepted got 409
  after the upgrade.
- **Cause:** A saved fit counted only by its job id. The digest depends on the order of the fields, and one had moved.
- **Fix:** The status has `fits_digest` for the content. Both orders are accepted, and a test pins each release's
  digest.
- **Cost:** A repeated submission loads the fits that it names.
- **Test:** `tests/coordinator/jobs/test_repeated_requests.py` and `tests/compatibility/test_submission_digests.py`.

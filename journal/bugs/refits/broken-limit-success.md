# A broken limit was a success

- **Found by** an independent tester (a model), on clients: `show_ignores_broken_limit`,
  `get_fit_ignores_broken_limit`.
- **Symptom:** `show` and `get_fit` accepted a change of 97% against a limit of 5%.
- **Cause:** Only the submitting commands looked at the limits.
- **Fix:** `find_broken_limits` reads them from the document, for every command, `get_fit` and `run`.
- **Cost:** not measured.
- **Test:** `tests/end_to_end/jobs/test_result_outcomes.py`.

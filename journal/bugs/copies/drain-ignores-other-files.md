# A drain ignored outputs, undeclared directories and hidden files

- **Found by** an independent tester (a model): `k3_drain_ignores_scored_output` and `k6_drain_ignores_undeclared_directory`.
- **Showed:** The drain printed "You can stop it" for the only copy of those rows.
- **Cause:** It checked only the visible files of declared datasets.
- **Fix:** The leader asks the worker for its directories, and scans the undeclared ones. Outputs, hidden uncommitted files, temporary files and unreadable
  files refuse the drain. A repair plan copies the hidden ones.
- **Cost:** A drain for a mere restart is also refused while the worker has an output. It takes one more request to each worker, and one scan for each
  undeclared directory.
- **Test:** `tests/end_to_end/operations/test_needed_copies.py`.

# A new leader did not replay a publication's audit line

- **Found by:** an independent tester (a model): `published_result_has_no_replayed_audit_line`.
- **Showed:** A crash after the write of a result could lose its line.
- **Cause:** The line was logged after the write, and was not part of it.
- **Fix:** The write has the line of each of its results.
- **Cost:** The store's head has up to 90 lines.
- **Test:** `tests/coordinator/runs/test_run_write.py`.

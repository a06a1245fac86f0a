# Commits ignored pieces in a Delta table's directory

- **Found by:** An independent tester (a model), on histories.
- **Scripts:** `history/delta_pieces_refuse_commits`.
- **Symptom:** Fits read the pieces, but a correct commit was refused as `missing_blocks`.
- **Cause:** The scan marked every file that the log lacks as not live.
- **Fix:** A piece that the log does not mention belongs to no table, and is no temporary file.
- **Cost:** None known.
- **Test:** `tests/coordinator/test_scanned_commits.py`.

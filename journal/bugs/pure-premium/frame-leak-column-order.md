# The leak check of frames ignored the order of a column

- **Found by:** an independent tester (a model), on the fixes to results. Scripts: `frame_leak_check_ignores_column_order`.
- **Showed:** `tier < 'high'` passed a leak.
- **Cause:** Both conditions were evaluated without bound column types.
- **Fix:** `bind_selection` gives them the types of the evaluation.
- **Cost:** Not measured.
- **Test:** `programs/test_pure_premium_frames.py`.

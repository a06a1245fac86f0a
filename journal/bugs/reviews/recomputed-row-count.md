# `verify --recompute` did not count its own rows

- **Found by:** The review of the manual.
- **Showed:** Only by reading: no ordinary fault made the counts differ.
- **Cause:** The count came from the validation, which workers cache.
- **Fix:** It is the dense pass's own count. Only rows with a zero weight or exposure, which never reach that pass,
  still come from the validation.
- **Cost:** None.
- **Test:** `tests/programs/inference/test_recomputation.py`.

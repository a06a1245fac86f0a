# The limit on a design's size refused products of plain splines

- **Found by:** An independent tester (a model), on stress. Scripts: `spline_interaction_is_refused`,
  `old_spline_fit_cannot_be_refitted`.
- **Showed:** `cr(a, df=40):cr(b, df=40)`, which 0.4.0 fitted, was `limit_exceeded`, also in a refit.
- **Cause:** The limit counted the coefficients of each spline's pieces.
- **Fix:** They no longer count, since the limit of 50 columns already bounds them.
- **Cost:** Not measured.
- **Test:** `tests/worker/test_memory_limits.py`.

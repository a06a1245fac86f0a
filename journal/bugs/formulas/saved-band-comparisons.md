# A refit changed the meaning of a saved comparison of bands

- **Found by:** an independent tester (a model), on upgrades: `refit_changes_band_comparison`.
- **Symptom:** With the holdout `cut(...) >= 'medium'`, the refit of a 0.4.0 fit had 6,283 rows, not 12,396.
- **Cause:** `refit`, `evaluate` and `terms` parse the saved text again, and the parser now orders bands.
- **Fix:** Where the meaning differs, a saved `where` or `holdout` is rewritten with `in [...]`.
  A term's text is also the name of its coefficients, so `refit` and `terms --add` put the saved comparison back into
  the parsed model instead. An operand that a new fit refuses, such as bands against other text, is parsed from its
  rewritten text.
- **Remains:** They refuse a term for which that does not give the saved expression: one that has decomposed accents,
  or has both a comparison and the `in` to which one is now parsed. An operand without `<` and `>` is left as it is.
  So is a role that a new fit refuses.
- **Cost:** Not measured.
- **Test:** `tests/compatibility/test_legacy_bands.py`, `tests/end_to_end/earlier_releases/test_band_refits.py`.

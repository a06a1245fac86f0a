# A level that a `fit` merged never returned

- **Found by:** an independent tester (a model), on refits and caches.
- **Shown:** `level_merged_by_fit_never_returns`: a level with 3,410 claims stayed in the fallback, 25 standard errors
  off.
- **Cause:** Only refits wrote `approved_levels`, and refits ignored the formula's `levels`.
- **Fix:** A fit's approved levels are derived from its `merged_levels`, so results of earlier releases have them too. A
  refit also approves every level that the formula lists, which repairs a chain in which 0.4.0 has lost one. A returning
  level takes the position that a `fit` gives it. An unlisted level that a refit of 0.4.0 has already lost cannot be
  told from a new label, and needs a new `fit`.
- **Cost:** None expected; not measured.
- **Tests:** `test_level_that_a_fit_merged_returns`, `test_listed_level_returns_after_an_earlier_release_has_lost_it`.

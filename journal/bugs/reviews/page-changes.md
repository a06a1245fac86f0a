# The page showed other changes

- **Found by** an independent tester (a model), on the report: `comparison_shows_change_against_third_job`,
  `changes_deny_removed_level`, `merged_level_is_new_every_night`.
- **Symptom:** Fits 11% apart showed -0.13%, and an old label was new each night.
- **Cause:** The page used changes against any job, and the state of merged levels.
- **Fix:** A comparison has `changes` only against its first fit, and levels come from `changes.levels`.
- **Cost:** not measured.
- **Test:** `tests/results/test_refit_section.py`.

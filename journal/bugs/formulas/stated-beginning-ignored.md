# A saved design overrode a newly stated beginning of a cycle

- **Found by:** an independent tester (a model), in [the remedy for several gaps](cycle-with-several-gaps.md).
- **Showed:** With `--design-from` a fit whose months were ordered 8, 1, adding `first=1` changed nothing. March was priced as the latest period.
- **Cause:** Any other saved beginning counted as a window that had moved on, even if the saved term never had that `first`.
- **Fix:** A term with `first` keeps a saved order only if its text is unchanged.
- **Cost:** After another option is added to such a term, its `first` must state the window's present beginning.
- **Test:** `test_newly_stated_beginning_replaces_the_saved_one`.

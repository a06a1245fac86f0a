# A huge value in excluded rows prevented convergence

- **Found by:** an independent tester (a model), on workers: `excluded_sentinel_prevents_convergence`.
- **Showed:** `cr(slope, df=4)` with the lowest float64 in the rows that `where` excludes was refused after 200 rounds.
- **Cause:** The kernel's tables have a row for every value of a part. The products of that row overflowed, and infinity times its zero weight was NaN.
  Only the gradient was tested before the run was accepted.
- **Fix:** A value beyond 10¹⁵⁰ marks its row of the table as invalid, so it adds nothing unless a selected slot has it. All sums of a run must be finite, or the plain kernel sums the part.
- **Cost:** None was measurable.
- **Test:** `test_case_that_once_disagreed[sentinel]`.

# `credibility=auto` missed the maximum of REML

- **Found by:** An independent tester (a model), on statistics. Scripts: `credibility_auto_drops_trends_by_region`,
  `credibility_auto_is_clipped_on_large_data`, `credibility_auto_depends_on_start_and_order`,
  `credibility_auto_moves_coefficients_with_start`.
- **Showed:** Real trends were shrunk away (predictions 39% off), and errors and coefficients depended on the start and
  the row order.
- **Cause:** One local search, with a lower limit that grew with the rows, stopped wherever the gradient was small. The
  fit ended without asking whether the strengths had converged.
- **Fix:** The search also starts from moment estimates, with all groups and without each. It stops on the length of its
  step and tests the boundary. The lower limit is 1e-19 of the information. Rounds continue until the strengths are
  stationary. Several starts are no proof of a global maximum.
- **Cost:** On 270 random models with estimated strengths: about 30% more rounds. 1,500 levels took 12.7 s of CPU
  instead of 5.5 s.
- **Test:** `tests/programs/penalties/test_credibility_search.py`.

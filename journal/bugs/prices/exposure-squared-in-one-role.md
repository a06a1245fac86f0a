# An exposure was squared within one role

- **Found by:** An independent tester (a model), who tried to break the rules of exposures and claim counts. 0.6.0 has it too.
- **Showed:** `exposure = "years * predict(frequency)"` priced half a year at a quarter of a year.
- **Cause:** The check needed both roles, and searched only the offset for predictions.
- **Fix:** The degree of the exposure times the exponential of the offset may not exceed 1 in any prediction's exposure.
- **Cost:** None.
- **Test:** `test_exposure_is_not_squared_in_any_role`.

# Excluded rows hid a wrong unit, or imitated one

- **Found by:** an independent tester (a model), on the fixes of fits: `excluded_rows_hide_wrong_unit`, `excluded_file_holds_correct_night`.
- **Showed:** With `where = "product == 'motor' and sum_insured > 0"`, motor rows in cents were published, and a correct file of another product was held.
- **Cause:** A column of `where` was measured in all rows, since a condition on it may exclude exactly the values in a wrong unit.
- **Fix:** Only the tests of that column are removed from the condition, also below `or` and `not`. The other tests, and zero weights or exposures, still exclude rows.
- **Cost:** One more evaluation of the remaining condition for each such column. Not timed.
- **Test:** `test_column_of_a_condition_is_measured_where_the_other_conditions_hold`.

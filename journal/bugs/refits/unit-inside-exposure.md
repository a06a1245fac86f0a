# A column inside an exposure or a response had no check of its unit

- **Found by:** an independent tester (a model), on the fixes of fits: `unit_check_omits_columns_of_base_model`.
- **Showed:** `log(sum_insured) + offset(log(predict(base)))` was published in cents if `base` also read the column.
- **Cause:** Every column below the response, the exposure or a logarithm in the offset was exempt, although the delivery ratio sees the unit of only some.
- **Fix:** A term's column is exempt only if it is a factor of one of those. Another column may also be a divisor, a summand, a branch or under a constant cap,
  so that `I(claims / years)` with `weights="years"` may still turn from annual to daily rows. The exposure's other columns are now checked.
- **Cost:** An exposure that only `predict` reads is checked like any column, so a change from annual to daily rows needs one acceptance there.
- **Test:** `test_only_a_unit_that_the_delivery_ratio_sees_is_exempt`, `test_column_that_a_base_model_also_reads_is_checked`.

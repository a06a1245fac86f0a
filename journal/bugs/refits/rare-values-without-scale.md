# A model of a rare product had no check of units on segments

- **Found by:** an independent tester (a model), on the fixes of fits: `segment_sample_omits_column_scale`.
- **Showed:** A fit of 4,800 among 3.2 million rows had no `column_scales`, and the next month was published in cents.
- **Cause:** A segment's sample was drawn before `where` was applied, and a scale needed 32 sampled values.
- **Fix:** With fewer, the merged rows are read, unless the column's statistics show no value with a unit. A scale needs 32 values, however many merged rows hold them.
- **Cost:** One pass over the merged rows for each such column, which the segment then keeps. Not timed.
- **Test:** `test_rare_values_in_a_segment_have_the_scale_of_its_files`.

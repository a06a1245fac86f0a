# A placeholder became the latest period

- **Found by:** an independent tester (a model), on the core.
- **Shown:** `placeholder_becomes_latest_period`: after 20 rows with the month 999, `predict` refused month 4, and a refit
  merged it into 999.
- **Cause:** Only scoring took a distant number for a code. The order of the periods did not.
- **Fix:** Among labels that mostly have an order, a code such as `unknown`, 999, -1 or 0 that does not continue them, is
  no period. It keeps its level.
- **Rejected:** Any distant number, since a dataset may pause for many periods.
- **Cost:** Not measured.
- **Test:** `test_placeholder_is_not_the_latest_period`.

A second independent tester (a model) found that the first fix dropped real periods which it could not parse
(`unparsed_period_counts_as_placeholder`, `fiscal_period_counts_as_placeholder`), and missed 998, 0 beside 12, and a placeholder
among month-first labels. Text is now a placeholder only if it is one of a few words.
A 0 that becomes a period when 11 arrives is the earliest one (`period_zero_becomes_latest_forever`).
A third tester's `period_96_counts_as_placeholder`, `unlisted_placeholder_removes_order` and
`month_13_is_refused_after_index_from_zero` are fixed. 0 among weeks stays a period, since `%W` has a week 0.
96 to 99 are periods if they lie within the largest step of the others (`placeholder_98_is_latest_period`).

# One column that is no sum hid a file's subtotals

An independent tester (a model) of the CSV fixes found this regression (`subtotals_with_own_discount_count_as_rows`).
200 subtotals with exact sums of exposure, claims and premium became rows, because a policy's discount was no aggregate of its covers'.

Any column could contradict the sums, which keeps renewals with a constant exposure from being refused. Now it cannot outweigh
ten different matching sums. The cost was not measured. `test_column_that_is_no_sum_does_not_hide_varying_subtotals` in
`tests/tabular/test_csv_totals.py` shows it.

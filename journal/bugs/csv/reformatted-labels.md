# A spreadsheet's notation hid a label from `predict`

An independent tester (a model) of the clients and connectors found these. 0.4.0 has all four.

| Script | Shown | Cause | Fix |
|---|---|---|---|
| `predict_misses_csv_dates_of_text_column` | `start in ['2024-02-01']` was false for the cell `01.02.2024`, even with `--date-format`: prices 45% off | A fitted text column stayed text unless a date function or a level showed its dates | If all its known labels are ISO dates and all cells are dates in another notation, the column is read as dates |
| `predict_misses_codes_that_csv_has_as_numbers` | The cell `1` got the default of a `group` that lists `01`: 40% off. Parquet numbers were refused | A cell matched labels only as text | A cell that equals an absent label as a number, date or month has two readings, and is refused. `--text` keeps it |
| `month_names_are_ordered_by_code_point` | `month >= '2024-07'` was true for `Jan-24`: 80% off | The test for dates in ordered text needed a day | A comparison of two periods is refused if text and time give other results |
| `where_misorders_text_periods` | `where month >= '2024M7'` dropped October to December | The same | The same. Comparing in time would silently change saved fits |

`1` is not read as `01`, because both may be codes, and `Jan-24` may be a day. A file that also has `01` has kept its
notation, and is not refused. Months count only in both operands, so that a code such as `DEC10` is still ordered.

A second tester (a model) found that the first fixes refused quarters such as `2024-1`, and converted unchanged text of times,
which changed its `hash` or refused a sentinel such as `0000-00-00`. Both regressions are fixed, as are two gaps:
`1067` against `postcode < '10000'`, and `24-Jan`.

A third found that `Dec-99` and `Jan-15` were ranked only as years from 2000, and that two columns were refused for a pair in no
row. Each reading of two digits must now agree with the text, and only pairs in a row count. `07/24` and `2024.7` stay open, since
they may be other codes; no fix was tried.

The cost was not measured. Each distinct cell is parsed only if an absent label is a number or a date.
`tests/tabular/test_csv_notations.py` has the tests.

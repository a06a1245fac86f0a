# Another type missed the labels of a text partition

An independent tester (a model) of the clients and connectors found it. 0.4.0 has it.

| Script | Shown |
|---|---|
| `text_partition_accepts_any_type_in_predict` | With `month=2024-11` in the fit, the date 2024-11-01 or the number 202411 was priced 45% too low to 83% too high |
| `refit_selects_wrong_rows_after_partition_type_change` | After an overwrite with `month=202401`, `where month >= '2024-07'` selected every row |

**Cause.** Any type converts to a text partition, so that the number 1 matches `zone=1`. The text `202411` then matches nothing.

**Fix.** `check_label_kind` refuses a type if the saved model has labels of the column and none is a value of that type. It uses
only the saved design, so it covers earlier fits. `predict`, `refit`, `--design-from`, `evaluate` and `terms` call it.

**Cost.** The snapshot's schema answers the request, so there is no further exchange; the time was not measured. Numbers are now
refused for a model whose only label is, say, the `A` of `zone == 'A'`. The tests are those that call `commit_partitions` in
`tests/end_to_end/columns/test_column_types.py`.

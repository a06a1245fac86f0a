# An unused list repeated a single row

An independent tester (a model) of the clients and connectors found it (`predict_repeats_row_with_unused_list`).
`Fit.predict({"age": 30, "drivers": ["a", "b"]})` gave two prices, and an empty list none.

`_is_single_row` also tested the unused values, so pandas broadcast the used ones. Now an unused list or mapping is ignored beside used
scalars. A series or an array is still a column; ignoring it too made `predict` fail. The cost was not measured. `test_unused_field_does_not_repeat_a_single_row` in `tests/notebook/test_frame_types.py` shows it.

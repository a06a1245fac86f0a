# An unused list repeated a single row

An independent tester (a model) of the clients and connectors found it (`predict_repeats_row_with_unused_list`).
`Fit.predict({"age": 30, "drivers": ["a", "b"]})` gave two prices, and an empty list none.

`_is_single_row` also tested the unused values, so pandas broadcast the used ones. Now only the used values decide, if there
are any. The cost was not measured. `test_unused_field_does_not_repeat_a_single_row` in `tests/notebook/test_frame_types.py` shows it.

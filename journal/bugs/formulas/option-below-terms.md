# An option below `[terms]` was ignored

- **Found by:** an independent tester (a model), on input files: `input/where_below_terms_is_ignored`.
- **Symptom:** A model file with `where` or `exposure` below `[terms]` was fitted without that option, if the formula
  had the same word.
- **Cause:** The check exempted every word of the formula, and nothing refused a definition that the formula does not
  use.
- **Fix:** A line that would be valid as an option is refused, and so is a definition that is no whole operand. `power =
  "C(power)"` stays valid, since it is no number.
- **Cost:** A model file can no longer keep unused definitions.
- **Test:** `tests/cli/test_input_files.py::test_line_below_terms_is_never_ignored`.

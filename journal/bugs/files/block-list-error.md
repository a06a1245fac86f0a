# `block list --json` printed no error

- **Found by:** an independent tester (a model), on clients: `block_list_json_prints_no_error`.
- **Symptom:** Exit code 3 came without an object.
- **Cause:** The command printed a notice and returned.
- **Fix:** It raises the refusal, as other commands do.
- **Cost:** None.
- **Test:** `tests/cli/test_main.py`.

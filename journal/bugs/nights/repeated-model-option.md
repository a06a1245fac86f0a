# A repeated `--offset` or `--where` was dropped

- **Found by:** an independent tester (a model), on clients: `repeated_option_is_dropped`.
- **Symptom:** `fit --offset A --offset B` was 23.5 standard errors off.
- **Cause:** argparse keeps the last value.
- **Fix:** In every command, a second, different value of a single-valued option is a usage error.
- **Cost:** A wrapper can no longer override an option by appending it.
- **Test:** `tests/cli/test_main.py`.

# A repeated `--offset` or `--where` was dropped

- **Found by:** an independent tester (a model), on clients: `repeated_option_is_dropped`.
- **Symptom:** `fit --offset A --offset B` was 23.5 standard errors off.
- **Cause:** argparse keeps the last value.
- **Fix:** Repeating an option whose values a user may expect to combine is a usage error.
- **Cost:** A wrapper can no longer override these six options by appending them.
- **Test:** `tests/cli/test_main.py`.

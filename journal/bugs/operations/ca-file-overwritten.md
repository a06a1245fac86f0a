# `--output` replaced the CA file

- **Found by** an independent tester (a model), on clients: `output_overwrites_ca_file`.
- **Symptom:** Every later command failed.
- **Cause:** The check knew only the words of the command.
- **Fix:** It includes the configuration's `ca_file`.
- **Cost:** not measured.
- **Test:** `tests/cli/test_overwriting.py`.

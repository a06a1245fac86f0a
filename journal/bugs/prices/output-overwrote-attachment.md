# `--output` overwrote an attached file

- **Found by:** an independent tester (a model): `output_overwrites_attached_input`.
- **Showed:** `fit --output approved.json --models base=approved.json` replaced the approved fit, and the same happened to lookup tables.
- **Cause:** The guard compared whole words of the command line with the output. These paths are parts of a word, or lines of a model file.
- **Fix:** `fit` and `describe` also check every table, graph and fit that the options or the model file name. `delivery create` checks the files that it hashes.
- **Cost:** One `stat` for each such file, if the output exists.
- **Test:** `tests/cli/test_overwriting.py`.

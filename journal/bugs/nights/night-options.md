# `nightly.sh` dropped a repeated option, and printed text after its JSON

- **Found by:** A developer (a model) and an independent tester (a model), on clients. No script.
- **Showed:** Only the last of two `--files` counted. With `--json`, standard output was not one object.
- **Cause:** The script assigns four options itself, and only the commit's text went to standard error.
- **Fix:** Another value for one of them is a usage error. All text follows `--json` to standard error.
- **Cost:** None.
- **Test:** `tests/end_to_end/nights/test_nightly_script.py`.

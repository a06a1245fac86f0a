# A reformatted result failed its checksum

- **Found by** an independent tester (a model), on results: `checksum_rejects_reformatted_result`.
- **Symptom:** After `jq .`, a result with a raw quartic failed `verify` and `tables`.
- **Cause:** A formatter pads the shortest digits of a large float with zeros, and the checksum had its binary value.
- **Fix:** A number counts by the value of its shortest decimal text, and zero has no sign, also in `covariance`.
  Converting integers to floats instead would hide a level above 2^53 that a formatter rounded.
- **Cost:** not measured.
- **Test:** `tests/results/test_checksums.py`.

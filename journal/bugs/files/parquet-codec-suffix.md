# `a.parquet.gz` was refused

- **Found by:** an independent tester (a model), on clients: `predict_refuses_parquet_with_codec_suffix`.
- **Symptom:** `predict` and `partition` could not read a valid file.
- **Cause:** It was decompressed by its extension before its magic number was read.
- **Fix:** A file that begins with `PAR1` is not decompressed.
- **Cost:** None.
- **Test:** `tests/tabular/test_parquet_input.py`.

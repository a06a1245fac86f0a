# Scoring expanded every copied column of a batch at once

- **Found by:** an independent tester (a model).
- **Showed:** `predict --output-dataset` on files with 120 mostly zero amounts made each core grow by 940 MiB.
- **Cause:** A file's batches are sized for the compact form of such columns. `_BatchScorer` expanded each to 8 bytes for a million rows, and `PartWriter` limited its buffer and its footer only by rows.
- **Fix:** The writer takes 64 MiB of values at a time, and ends a file after 65,536 column chunks. A slice converts only the labels that it uses.
- **Cost:** An output with over 8 columns can have smaller row groups, and one with over 180 has more files.
- **Test:** `tests/memory/test_scoring_batches.py`.

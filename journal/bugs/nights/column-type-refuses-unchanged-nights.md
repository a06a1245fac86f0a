# A declared column type refused each unchanged night

- **Found by:** a reviewer (a model), as a lead that a test then confirmed.
- **Showed:** After `dataset commit --column-type` by hand, a night of `nightly.sh` that changed no file was refused as `out_of_order`, and asked for `--parent`.
- **Cause:** That commit makes a snapshot without a night's name, which [may have a later night's files](night-takes-unnamed-commit.md). The check did not compare the files.
- **Fix:** Commits that change only types keep the order of the snapshot that precedes them. One that also changes a file, or that follows such a change, is still refused.
- **Cost:** A night that would have been refused loads the preceding snapshot of each such commit.
- **Test:** `tests/end_to_end/nights/test_night_order.py`.

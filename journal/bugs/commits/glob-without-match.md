# A removal that matched nothing was silent

- **Found by:** an independent tester (a model): `delivery_glob_dot_slash`, `delivery_backslash_paths`,
  `client_list_keeps_dot_slash`, `inline_delivery_skips_validation`.
- **Showed:** A restated month counted twice, and its rate was 26% too low. An HTTP body could name a delivery `latest`.
- **Cause:** Paths were normalized and headers validated by the readers of files, globs by nobody, and only an id without a match
  was reported.
- **Fix:** `datasets/normalization.py` normalizes and validates every request and delivery on the coordinator. A glob without a
  match is refused from every source, unless it has `missing_ok` or the result has a row count. A path with `\` for the `/` of its
  file is refused.
- **Cost:** See [the measurements](../../stated-commits.md#cost). A producer whose glob may match nothing must state that.
- **Test:** `tests/datasets/scenarios/deliveries.txt`, `tests/datasets/test_sources.py`.

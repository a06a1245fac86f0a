# A limited token learned other teams' names, and a full disk lost audit lines

- **Found by:** an independent tester (a model): `k41_limited_token_learns_model_names`.
- **Showed:** Registering a model gave 409 for a used name and 403 for an unused one. The status listed all workers.
- **Cause:** The name was checked before the role, the workers were not filtered, and the log discarded what it could not write.
- **Fix:** The role is checked first, and the status omits workers that are members only of other datasets. The log's thread waits for space, with up to 10,000 lines in its queue.
  With the role `administer`, the token could take any unused name, so a refusal had to reveal a used one. Its new models must now be named `DATASET.NAME`, and any other name gets one answer.
  A namespace for each dataset would refuse nothing, but changes every route, record and output directory of models. It was not built.
- **Cost:** A script that registers other names with such a token must change. If an unlimited administrator gives one dataset's model the prefix of another, that name is revealed. Lines in the queue end with the process.
- **Test:** `test_a_token_that_cannot_register_a_model_learns_no_name`, `test_a_limited_administrator_learns_no_name`, `test_log_lines_wait_for_a_full_disk`.

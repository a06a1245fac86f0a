# A limited token learned other teams' names, and a full disk lost audit lines

- **Found by:** an independent tester (a model): `k41_limited_token_learns_model_names`.
- **Showed:** Registering a model gave 409 for a used name and 403 for an unused one. The status listed all workers.
- **Cause:** The name was checked before the role, the workers were not filtered, and the log discarded what it could not write.
- **Fix:** The role is checked first, and the status omits workers that are members only of other datasets. The log's thread waits for space, with up to 10,000 lines in its queue.
- **Cost:** A limited token with the role `administer` still learns that a name is in use: it may take any unused name, and all datasets have one namespace. If the name is free, the request must succeed, and otherwise the name cannot address two models. Requiring the dataset's name as a prefix would refuse the models that such tokens register today, and a namespace for each dataset changes every route of models; neither was built. Lines in the queue end with the process.
- **Test:** `test_a_token_that_cannot_register_a_model_learns_no_name`, `test_log_lines_wait_for_a_full_disk`.

# A small keyless copy committed beside a large new file

- **Found by:** an independent tester (a model), on the fixes to the commit rules.
- **Script:** `small_repeat_beside_delivery_commits`.
- **Showed:** copies of 4 to 10 committed rows passed if an ordinary month arrived with them.
- **Cause:** from 4 sampled rows, a file was left to the statistical test, which needs more matches beside a large file.
- **Fix:** without a key, the lowest hashes of every file below 200 sampled rows are searched, in the index if it has
  them all.
- **Tried:** searching on the workers made a refusal read all committed files.
- **Cost:** not measured. Only a file whose lowest hash is committed adds a search.
- **Test:** `test_small_keyless_copy_is_found_beside_a_large_new_file`.

# A glob with brackets did not match its own directory

- **Found by:** an independent tester (a model): `bracket_in_partition_doubles_restatement`.
- **Showed:** `remove_files("band=[17, 25]/*", missing_ok=True)` removed nothing, so the restated band had 4,000 rows instead of 2,000.
- **Cause:** Brackets were only a character class, which the manual did not mention.
- **Fix:** In `datasets/globs.py`, brackets have one reading. They are a class unless they contain a space or a slash.
- **Tried:** Matching both readings. Another independent tester (a model) showed that `vehicle_age=[1, 10]/*` then removed `vehicle_age=0` too (`bracket_glob_removes_other_partition`).
  Taking every bracket after `=` literally broke `month=[1-3]/*`, which 0.6.0 reads as every shell does. A class of only letters and digits broke `0[1,2]` (`class_with_comma_doubles_restatement`).
- **Cost:** A label such as `a[1]`, `[1-7]` or `[17,25]` still needs the escape `[[]`.
- **Test:** `tests/datasets/test_globs.py`.

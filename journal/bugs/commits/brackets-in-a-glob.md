# A glob with brackets did not match its own directory

- **Found by:** an independent tester (a model): `bracket_in_partition_doubles_restatement`.
- **Showed:** `remove_files("band=[17, 25]/*", missing_ok=True)` removed nothing, so the restated band had 4,000 rows instead of 2,000.
- **Cause:** Brackets were only a character class, which the manual did not mention.
- **Fix:** `datasets/globs.py` also matches them as themselves. The class stays, because programs and tests use `part-[123]`.
- **Cost:** That glob still matches a label of one of those characters too, such as `band=7/`, as it did before. `[[]` is only a bracket.
- **Test:** `tests/datasets/test_globs.py`.

# A new member without its volume halved a delivery

- **Found by:** an independent tester (a model), on histories.
- **Scripts:** `empty_new_member_halves_delivery`.
- **Showed:** 40,000 of 60,000 rows committed (18 SE).
- **Cause:** an empty member refused only if a committed file lacked a replica.
- **Fix:** a member that has joined since the last commit and has no files is `empty_members`, unless a row count, a whole
  list or another replica accounts for its files.
- **Cost:** if its files were deleted on purpose, one commit needs `--expect-rows`.
- **Test:** `test_new_member_without_its_volume_does_not_halve_a_delivery`.

# An invalid token file kept a removed token valid

- **Found by:** an independent tester (a model): `k40_revoked_token_stays_valid`.
- **Showed:** After a removal and a misspelled key in one edit, the token still got 200.
- **Cause:** An invalid file was ignored as a whole.
- **Fix:** It still revokes each token that it does not have as a string outside a comment. A missing or unreadable file revokes all, unless the process only lacks descriptors or memory.
- **Cost:** A truncated or unreadable file stops clients and workers until it is mended. A lowered role in an invalid file still waits for a valid one. Renewal still keeps tokens that were added by hand, as the manual promises.
- **Test:** `test_invalid_file_does_not_keep_a_removed_token`.

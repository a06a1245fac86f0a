# Tokens in TOML tables could not be revoked

- **Found by:** an independent tester (a model), on the operator's tools: `token_tables_block_revocation`.
- **Shown:** `init --revoke-token` called a valid file invalid.
- **Cause:** Only `key = value` was edited.
- **Fix:** An array of tables is replaced by an inline array, and its comment lines stay.
- **Cost:** Not measured.
- **Test:** `test_revocation_edits_tokens_that_are_an_array_of_tables`.

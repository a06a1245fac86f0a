# Token commands undid edits and each other

- **Found by.** An independent tester (a model), on the store and the nightly script.
- **Scripts.** `token_renewal_reverts_edits`, `token_renewal_breaks_commented_list`, `concurrent_init_loses_revocation`.
- **Symptom.** A lowered role or a revoked token returned, and a comment gave invalid TOML.
- **Cause.** They wrote the recorded lists over the file's, with a regular expression and without a lock.
- **Fix.** They apply only their own change, confirm each edit with the parser, and lock the directory.
- **Cost.** Not measured.
- **Test.** `cli/test_init.py`

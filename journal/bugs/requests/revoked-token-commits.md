# A revoked token committed after a wait

- **Found by:** an independent tester (a model): `revoked_token_commits_after_waiting`.
- **Showed:** A commit that had waited for its files was made 5 s after the revocation.
- **Cause:** Only reads checked the token again.
- **Fix:** The store calls the request's check under the write lock, until its effect is saved. A changed role or limit refuses it too.
- **Cost:** Not measured; one comparison of the tokens for each write.
- **Test:** `test_token_that_changes_during_a_commit_does_not_commit`.

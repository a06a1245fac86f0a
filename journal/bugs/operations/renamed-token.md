# A revoked token stayed valid under an edited name

- **Found by.** An independent tester (a model), on the operator's tools, as a lead without a script.
- **Symptom.** `init --revoke-token` exited with 0, and left the token in coordinator.toml.
- **Cause.** Tokens were matched only within one name.
- **Fix.** A revoked token is removed under every name.
- **Cost.** Not measured.
- **Test.** `cli/test_init.py`

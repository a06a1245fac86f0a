# A stalled response hung the client

- **Found by** an independent tester (a model), on clients: `stalled_response_hangs_client`.
- **Symptom:** `show` still waited after 90 s.
- **Cause:** Each answer of `/readyz` reset the timeout.
- **Fix:** A request is repeated after 30 s without a byte. The timeout doubles, for up to 8 attempts.
- **Cost:** not measured.
- **Test:** `tests/cli/test_interruptions.py`.

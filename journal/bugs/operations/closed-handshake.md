# A connection that closed during its handshake logged a traceback

- **Found by:** A developer (a model), while trying to reproduce uvloop's TLS tracebacks of [history-checker.md](../../history-checker.md).
- **Showed:** 3,000 TLS connections that closed at random times gave 169 `request_failed` lines. The coordinator kept running, and
  uvloop logged nothing, so the earlier tracebacks remain unexplained.
- **Cause:** Opening the WebSocket raises if its transport is closing.
- **Fix:** That error only ends the request.
- **Cost:** None.
- **Test:** `tests/coordinator/connections/test_connection.py`.

# A coordinator that stopped while a worker connected logged a traceback

- **Found by:** A developer (a model), in search of two tracebacks whose text was lost: one on `/v1/workers/connect`, and one of a coordinator that [refused a truncated store](../../outdated-scripts.md).
- **Showed:** Among 29,000 plain connections that were cut at random, two of twelve shutdowns logged "the handler is closed" from the worker's handshake. 20,000 connections with TLS and 18 shutdowns logged nothing.
- **Cause:** The shutdown cancelled the acceptance of a socket whose request had already arrived. uvloop then closes the transport without marking it as closing, and aiohttp writes to it.
  A refused store causes such a shutdown while the workers reconnect, so this would explain both reports. That is an inference: 39 more runs of the store's script printed nothing.
- **Fix:** The acceptance of a plain socket ends before its cancellation takes effect.
- **Cost:** None.
- **Test:** `test_shutdown_during_the_acceptance_of_a_socket_logs_no_traceback` in `tests/coordinator/connections/test_connection.py`.

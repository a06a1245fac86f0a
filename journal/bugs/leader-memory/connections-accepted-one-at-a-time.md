# New clients of a busy leader timed out

- **Found by:** `benchmarks/leader_memory.py`.
- **Showed:** 200 clients connected at once to a saturated leader. After 90 s it had only 184 of their and the queue's jobs, and it had logged requests whose clients had left.
- **Cause:** libuv accepts one connection in each iteration of the event loop: 100 connections took 101 iterations. A client waits 10 s for its first contact, and opens a further connection for its probes.
  The run did not print the clients' errors, so it is not shown that this was its only cause.
- **Fix:** With each connection from libuv, the listener accepts up to 31 more.
- **Cost:** One more system call for each connection.
- **Test:** `tests/coordinator/relays/test_listener.py`.

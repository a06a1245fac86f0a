# Clients did not find a leader that was serving them

- **Found by:** a study of the leader's time (a model), with 200 clients on 800 emulated workers.
- **Showed:** 46 clients failed after 63 s with "no coordinator served the request".
- **Cause:** A search for the leader cancelled its probes after 2 s, and a TLS handshake ended after 3 s. Once the leader's
  latency exceeded either, no probe could succeed, and each new one added a handshake to its load.
- **Fix:** Each search of an outage is longer than the previous one, up to 16 s. A handshake waits like a response: the client
  probes the other coordinators meanwhile. [The leader's lower load](../../leader-messages.md) also shortens that latency.
- **Cost:** If a proxy accepts connections and drops their bytes, a client notices the end of that fault up to 16 s later, instead of 2 s.
- **Test:** `test_leader_whose_probes_outlast_a_search_and_a_connection_timeout_is_found` in `tests/client/test_transport.py`.
  A repetition of the study's case had [no failed client](../../leader-messages.md#200-clients).

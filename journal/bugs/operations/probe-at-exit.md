# A command could crash at its exit

- **Found by** the [upgrades of real clusters](../../upgrades.md), with three coordinators and TLS.
- **Symptom:** `model create` ended with a segmentation fault in another thread than the main one, so the nightly script exited with 139.
- **Cause:** The search for the leader probes each coordinator in a daemon thread, and returns at the leader's response. A slower probe could still be in
  its handshake when OpenSSL freed its global state at the exit. With eight standbys whose probes were delayed by up to 80 ms, 12 of 308 clients crashed.
- **Fix:** An exit handler shuts down the streams of pending probes and joins their threads, and a probe begins no handshake after its search. None of 308 clients crashed.
- **Rejected:** Threads that are not daemons would delay an exit by up to 3 s beside a paused coordinator. Ending the probes after each search would
  repeat the handshakes with the standbys every second.
- **Cost:** not measured.
- **Test:** `tests/client/test_transport.py::test_no_probe_is_pending_when_the_process_exits`.

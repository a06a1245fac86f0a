# A message that one end rejects was repeated for ever

- **Found by:** An independent tester (a model), on stress and access. Scripts:
  `infinite_estimate_disconnects_every_worker`, `latin1_link_disconnects_worker`.
- **Showed:** Workers disconnected hundreds of times, and the job or commit never ended.
- **Cause:** An infinite estimate was encoded but not decoded, and a Latin-1 path was not encoded. Either error ended
  the session.
- **Fix:** Each sender decodes its request or reply first. Any exception in a task gives a reply. `FileProblem` escapes
  its own text.
- **Cost:** One more decode of each request and reply; not timed.
- **Test:** `tests/worker/test_fault_isolation.py`, `tests/end_to_end/columns/test_odd_values.py`.

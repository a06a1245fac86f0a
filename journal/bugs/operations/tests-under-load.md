# Five tests failed now and then under load

- **Found by:** an independent tester (a model), on the test suite.
- **Shown:** `test_sketch_key.py`, the fixture of `test_access.py`,
  `test_commit_waits_for_a_sole_holder_that_is_briefly_silent`,
  `test_leader_without_the_interpreter_lock_keeps_its_lease_only_while_it_computes`, and the edit `unlisted_read` of
  `history/test_checks.py`.
- **Cause:** Each assumed a time for a process to start or to get a core. The lease's guard also took a leader with
  under 20% of a core for a blocked one.
- **Fix:** The first two wait for the coordinator's port. The third imports the replacement worker before the pause. The
  fourth waits until the guard has read a heartbeat, and the guard counts a runnable leader as computing. The edit
  empties the workers' state itself. No limit, silence or seed changed.
- **Cost:** A leader that is starved of CPU time keeps its lease for up to 60 s, like one that computes.

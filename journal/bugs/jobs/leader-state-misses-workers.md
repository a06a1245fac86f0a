# Under load, the leader's state reached only some workers

- **Found by:** a developer (a model), by reading. It was not shown on a running cluster.
- **Showed:** In a test whose active jobs change before each batch of the broadcast, most of 100 workers get no `LeaderState`.
- **Cause:** Each change rebuilt the set of outdated workers, and each batch took the same first 32. Scans carried the state to the others, but the jobs of a run have none.
  Those workers kept the data of finished jobs until the run had ended.
- **Fix:** The outdated workers are a queue. While jobs are active, a batch has 12 workers.
- **Cost:** While jobs are active, a change takes 1.7 s to reach 800 workers.
- **Test:** `test_each_worker_gets_a_leader_state_that_keeps_changing` in `tests/coordinator/leadership/test_message_counts.py`.

# A delayed duplicate of a refused commit could commit after a restart

- **Found by:** A review of the fix for repeated requests, and an independent tester (a model). Script:
  `restart_forgets_refused_commit`.
- **Symptom:** A client saw a refusal, and a retransmission of that request then made a snapshot under the next leader.
- **Cause:** Only the leader's memory had the refusals, and only 16 for all datasets.
- **Fix:** The store has the last 256 of each dataset, written before the response. See also
  `bugs/jobs/forgotten-request-ids.md`.
- **Cost:** One more write for each refusal, and a new record in format 4; not measured. A refusal that another leader
  repeats has its codes and messages, but no lists of files.
- **Test:** `tests/coordinator/jobs/test_repeated_requests.py::test_latest_refusals_survive_a_restart`.

# A slow upload looked like a lost worker

- **Found by:** An independent tester (a model), on the operator's tools. Scripts: `slow_reply_makes_worker_absent`.
- **Showed:** At 100 kB/s a fit was `delayed`, and its replies were sent several times.
- **Cause:** Without a relay, only whole messages counted as signs of life. Tasks were retransmitted while their replies
  arrived.
- **Fix:** Direct connections report partial messages too, and those postpone retransmission.
- **Cost:** A timer for each read; not timed.
- **Test:** `tests/coordinator/connections/test_connection.py`.

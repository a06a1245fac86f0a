# Queued submissions stayed in memory beside the account

- **Found by:** Reading the account's limits.
- **Showed:** Queued submissions have a quota of 1 GiB outside the account, so beside a fit of 2,000 parameters the leader could exceed 3 GiB. That total was not measured.
- **Cause:** A job kept its decoded submission from its acceptance.
- **Fix:** A job that is not admitted at once discards a submission of 256 KiB or more, and reads it from the store once it has its memory.
  Charging the submissions to the account would not have helped, since one job always proceeds.
- **Cost:** One read of the store for such a job. A new leader reads it twice, to measure it and to run it.
  A job that starts before its commit keeps its submission, but a run starts only one large one so.
- **Test:** `tests/memory/test_leader_queue.py`, also for a run's job and a scoring job, which the first fix had omitted.

# The union of labels and of heavy cells had no bound

- **Found by:** a review of the design, and an independent tester (both models).
- **Showed:** One `describe` by eight identifiers on 24 workers took over 4 GiB before it was refused. The heavy cells of two wide factors on 800 emulated workers took 4.3 GiB, with a stall of 10 s.
- **Cause:** The leader united every reply, and only the program then applied its limit.
- **Fix:** A field of a result states the size beyond which its program needs no more labels (`limit_labels`), and the union stops just beyond it. All such sets of an exchange have 128 MiB together, on a worker too. The records of a job no longer keep labels.
- **Cost:** A job with about a million labels in all is `limit_exceeded`. Beyond 500,000 heavy cells in the second search, which cells enter exactly depends on the order of the replies.
- **Test:** `tests/memory/test_leader_memory.py`: the three tests of unions and of all factors' labels.

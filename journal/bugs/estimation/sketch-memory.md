# The leader held 16 MiB for each task of a clustered fit

- **Found by:** A review of the larger sketch. No script.
- **Showed:** With 6 workers and 60 parameters, the leader's peak rose from 248 to 492 MiB. It holds all replies of an
  exchange, so by arithmetic 800 tasks needed 12.5 GiB below 2³⁰ rows.
- **Cause:** The size of a reply depended on the rows, and not on the tasks.
- **Fix:** An exchange counts the tasks, and the replies together have at most 256 MiB, or 2 MiB each.
- **Measured:** With 34 local workers, a fit moved 2.0 GiB. The leader's peak rose from 254 to 648 MiB, each relay's from
  56 to 78, and a worker's from 153 to 192. The second fit added 6 MiB to the leader's.
- **Cost:** One exchange without columns, and from 17 tasks on more passes. The bytes are the same.
- **Test:** `test_replies_of_many_tasks_are_limited_together` in `tests/programs/inference/test_sandwich.py`.

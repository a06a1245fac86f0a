# Describing delays saturated a leader after a restart

- **Found by:** `benchmarks/leader_memory.py`.
- **Showed:** After a restart with 800 workers and 912 unfinished jobs, the leader answered no request for over a minute, until the run was stopped.
- **Cause:** Twelve resumed jobs lacked the rows of the workers whose inventories had not arrived. Each inventory changed those rows, so each job described them again,
  with a look-up for each file and 16 for each worker. A tick then took a second or more, and the leader reads about one inventory between two ticks.
- **Fix:** Beyond 512 look-ups, the rows are described once they have not changed for a second, or longer if they are thousands, and within the work budget. A refusal always has the full description.
- **Cost:** Until then the reason has only the number of rows.
- **Test:** `tests/coordinator/core/test_delay_reasons.py`.

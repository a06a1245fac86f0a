# One-way tables had no limit on their cells

- **Found by:** an independent tester (a model).
- **Showed:** A `describe` with 36 tables of 95,000 levels took over 4 GiB, and stalled the leader for up to 11 s.
- **Cause:** Only the cells of two-way tables were counted.
- **Fix:** All tables of a job have at most 500,000 cells, and proportionally fewer beyond four responses. The check precedes their exchange, which is charged by its sums.
- **Cost:** Six or more tables of 95,000 levels need two jobs.
- **Test:** `tests/memory/test_leader_memory.py::test_one_way_tables_count_toward_the_cell_limit`.

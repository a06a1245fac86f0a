# Lent rows lost their mark in an exchange over some blocks

- **Found by:** an independent reviewer (a model), by reading and a probe.
- **Showed:** 500 ranges of an absent worker reached its replicas as their own rows, which they may pack and keep in memory.
- **Cause:** `AssignmentPlan.select_blocks` made new parts from the ranges alone.
- **Fix:** Each new part inherits the marks of the part that it is a subset of.
- **Cost:** A look-up for each selected range, only while rows are lent.
- **Test:** `tests/coordinator/core/test_lending.py::test_exchange_over_some_blocks_keeps_their_marks`, and the case `subset` of `tests/simulation/test_lending_schedules.py`.

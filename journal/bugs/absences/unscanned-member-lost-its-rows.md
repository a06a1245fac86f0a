# A member that had connected, but not yet reported its files, lost its rows

- **Found by:** the second schedule of the simulation of lending.
- **Showed:** A plan gave that member's rows to its replicas without the mark of borrowed rows. They would pack them, and report them as their own to the next leader.
  That is how an upgrade once [overfilled the workers of 100 machines](../../segment-memory.md#a-full-quota-on-100-machines).
- **Cause:** Lending applied to members that were not connected. The wait for arrivals covers an unscanned member only while over an eighth are missing and others keep arriving.
- **Fix:** A connected member without an inventory counts as absent.
- **Cost:** No rows are rebalanced until that member has answered a scan.
- **Test:** `tests/simulation/test_lending_schedules.py::test_only_own_rows_lack_the_mark_of_borrowed_ones`.

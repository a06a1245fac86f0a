# A restart or a commit undid a retirement

- **Found by** an independent tester (a model): `retirement_is_forgotten_at_restart` and `retirement_is_undone_by_next_commit`.
- **Showed:** A retired worker that still ran counted as a holder again, so the only other holder was drained.
- **Cause:** The retirement was a set in the leader's memory, which a connection cleared, and any commit added the worker again.
- **Fix:** `DatasetRecord.retired_members` has it, until `worker drain --undo`. A record of 0.6.0 shows its retirements as committed members that are no
  members.
- **Cost:** A machine that takes a retired worker's name needs that command.
- **Test:** `tests/end_to_end/operations/test_needed_copies.py` and `tests/compatibility/test_retirements.py`.

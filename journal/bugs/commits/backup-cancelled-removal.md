# A backup copy cancelled a removal by id

- **Found by:** an independent tester (a model): `backup_copy_cancels_removal_by_id`. It was a regression from 0.6.0.
- **Showed:** 4,000 rows of 2,000.
- **Cause:** The writer omitted the id whenever another file had the same bytes, although it cannot know which of them is committed.
- **Fix:** It states the id and the path in a `remove_copy` line, and the coordinator removes the block only at that path. The writer's journals could not decide, since `delivery create` keeps none.
- **Cost:** A new kind of line, which 0.6.0 refuses.
- **Test:** `tests/producer/test_writer.py`, `tests/datasets/scenarios/deliveries.txt`.

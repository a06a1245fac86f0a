# `partition --by` failed on some types

- **Found by:** an independent tester (a model), on the operator's tools: `partition_by_uuid_gives_traceback`.
- **Symptom:** A UUID, JSON or float16 column gave a traceback.
- **Cause:** Arrow cannot group those types.
- **Fix:** Groups come from the hashes by which workers compare values.
- **Cost:** Not measured.
- **Test:** `tests/synthetic/test_partition.py::test_groups_are_the_values_that_workers_read`.

# A segment's cache counted a set of labels as 64 bytes

- **Found by:** a review of the design (a model).
- **Showed:** A summary of 100,000 labels counted as 1,152 bytes, so filters on a wide factor could exceed the stated 96 MiB.
- **Cause:** Its measure of sizes had no case for sets.
- **Fix:** It uses `measure_labels`, as the leader does.
- **Cost:** On a segment of under 200,000 rows, the summary of 100,000 labels is computed for each job.
- **Test:** `tests/memory/test_leader_memory.py::test_cache_of_a_segment_counts_the_labels_of_a_summary`.

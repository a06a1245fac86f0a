# A cold start waited for workers that had left long before

- **Found by:** an earlier review by a model; it was a documented limit.
- **Showed:** Two of four workers had stopped, and the others had confirmed writes since. A restart of the coordinator then needed `store confirm`.
- **Cause:** Besides its quorum, a cold start needed a majority of all workers with committed files.
- **Fix:** The [quorum](../../write-quorum.md#no-majority-of-all-holders) alone decides. One of two workers still cannot, and that entry shows why.
- **Cost:** Fewer workers can confirm an image, if an operator has replaced its quorum and they return against the manual.
- **Test:** `test_cold_start_needs_no_worker_that_has_left_the_quorum`.

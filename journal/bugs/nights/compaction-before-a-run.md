# A compaction diluted a delivery that no model had run

- **Found by:** an independent tester (a model).
- **Showed:** 1,500 rows without claims were committed, compacted with 12,000 correct ones, and published.
- **Cause:** A job reads only its snapshot, which no longer had the delivery's files.
- **Fix:** The run first fits the missed delivery's own snapshot, from its retained files, and saves the result only if it is held. The compaction then inherits that hold. It does so only if the successors have over twice the rows: otherwise each correction of a missed night would need an acceptance, and each restated month a second refit. Holding every such compaction was rejected for the same reason.
- **Cost:** One refit for each such delivery and model. That job missed several cases, and [is now replaced](unjudged-delivery-counts-as-passed.md).
- **Test:** `tests/end_to_end/nights/test_diluted_deliveries.py`.

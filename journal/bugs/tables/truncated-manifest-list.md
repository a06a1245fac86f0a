# A truncated manifest list without totals was read as a shorter one

- **Found by:** an earlier review by a model; it was a documented limit.
- **Showed:** With the last Avro block cut off in the store, and no totals in the summary, a table lost a file's rows without a refusal.
- **Cause:** The metadata has no length or checksum of a manifest list, and only the optional totals were compared.
- **Fix:** Without totals, the list must have the files that the summary says it has added. Each file of its parent must be live, have an entry with the status `DELETED`, or be within the summary's count of removals.
  That includes delete files that still apply. At first only an append's data files were compared, since a writer might omit those entries. But the specification describes them, and such a writer is refused only if it omits all counts too.
- **What no reader can see:** Take a list C, B, A whose snapshot has no counts, and whose parent has expired. Cut after B, it has the same bytes as the list of a table that never had A, and the table's own reader gives the rows of C and B for both.
  The same holds for a last manifest with only new files. Refusing every snapshot without totals would refuse intact tables. DuckDB, ClickHouse and pyiceberg all wrote totals.
- **Cost:** One more manifest list is read for a snapshot without totals. Its manifests are mostly those that the worker has.
- **Test:** `test_a_truncated_manifest_list_without_totals_is_refused`, and an expected failure without counts or a parent.

# A truncated manifest list without totals was read as a shorter one

- **Found by:** an earlier review by a model; it was a documented limit.
- **Showed:** With the last Avro block cut off in the store, and no totals in the summary, a table lost a file's rows without a refusal.
- **Cause:** The metadata has no length or checksum of a manifest list, and only the optional totals were compared.
- **Fix:** Without totals, the list must have the files that the summary says it has added, and an append must have each data file of its parent.
- **What no reader can see:** Take a table with the manifests A and B. In one history, an overwrite adds C, and its list C, B, A is cut after B. In the other, it adds C and
  drops all of A, and writes the list C, B, without the entries of deleted files, which no reader needs. Without counts in the summary, all objects have the same
  bytes, and the table's own reader gives the rows of C and B in both. The same holds for an append whose parent has expired. Refusing every snapshot without totals would refuse intact tables.
- **Cost:** One more manifest list is read for an append without totals. Its manifests are those that the worker has.
- **Test:** `test_a_truncated_manifest_list_without_totals_is_refused`, whose overwrite without counts is expected to fail.

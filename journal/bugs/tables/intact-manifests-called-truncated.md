# Intact manifests were called truncated

- **Found by** an independent tester (a model): `iceberg_snappy_manifest_called_truncated`, `iceberg_summary_overcount`.
- **Showed:** The remedy was to restore an intact file.
- **Cause:** A missing codec and a wrong optional total had the message of a damaged file.
- **Fix:** The first names its package. The second names the totals and both causes, since a manifest list that ends after an Avro block leaves the same evidence. [Without the totals](truncated-manifest-list.md), other evidence must show it.
- **Cost:** A table with too high a total is still refused.
- **Test:** `tests/shared/test_iceberg_tables.py`.

# A repeated night took every absent file for a correction

- **Found by:** An independent tester (a model), on clients and the operator's tools. Scripts:
  `night_retry_is_refused_after_delta_compaction`, `night_retry_takes_empty_disk_for_correction`.
- **Showed:** A committed night exited with `reused_key` after `OPTIMIZE`, or while a volume was not mounted.
- **Cause:** The outcome of a repeated key listed every absent block as removed, and `nightly.sh` accepts only
  additions.
- **Fix:** It lists a removal only if a holder may have deleted rows. A silent holder, an empty disk and a Delta table
  that has only appended and compacted show none. Workers report the last version that deleted rows for this. The
  coordinator still answers `reused_key`.
- **Cost:** A night keeps its snapshot if a correction has so far only emptied a worker's directory.
- **Test:** `tests/end_to_end/nights/test_nightly_script.py`.

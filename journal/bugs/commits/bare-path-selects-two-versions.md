# A worker-local path selected two versions

- **Found by:** an independent tester (a model), on histories.
- **Scripts:** `local_hash_list_takes_both_versions`, `local_hash_list_keeps_old_version`.
- **Showed:** a correction and its lagging replica both committed (9 SE).
- **Cause:** an entry without a worker selected every block at its path, whatever its hash.
- **Fix:** that is `conflicting_versions`. In a whole list without a matching `--expect-rows`, so is another worker's committed block with another hash.
- **Cost:** such a list must name the workers.
- **Test:** `tests/coordinator/test_commit_evidence.py`: `test_bare_path_does_not_select_a_correction_and_its_lagging_replica`; `tests/end_to_end/test_commit_rules.py`.

# A worker-local path selected two versions

- **Found by:** an independent tester (a model), on histories.
- **Scripts:** `local_hash_list_takes_both_versions`.
- **Showed:** a correction and its lagging replica both committed (9 SE).
- **Cause:** an entry without a worker selected every block at its path, whatever its hash.
- **Fix:** that is `conflicting_versions`.
- **Cost:** such a list must name the workers.
- **Test:** `tests/coordinator/test_commit_evidence.py`: `test_bare_path_does_not_select_a_correction_and_its_lagging_replica`.

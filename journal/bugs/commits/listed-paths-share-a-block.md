# Several listed files counted as one block

- **Found by:** an independent tester (a model), on commits and faults.
- **Scripts:** `listed_copy_drops_other_file`, `retried_delta_append_passes_file_list`, `equal_tiny_files_count_once`.
- **Showed:** a snapshot had fewer rows than its listed files: 12.3 standard errors.
- **Cause:** one block satisfied any number of entries, and equal bytes on several workers were always replicas.
- **Fix:** two listed paths of one block are `duplicate_files`. With worker-local paths, a small new file with more
  holders than `--replicas` is `ambiguous_replicas`.
- **Cost:** two refusals. Speed: not measured.
- **Test:** `tests/coordinator/test_commit_evidence.py` and `test_commit.py`.

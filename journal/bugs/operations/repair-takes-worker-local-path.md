# The repair steps put another worker's block at a worker-local path

- **Found by.** An independent tester (a model), on histories of commits and faults:
  `repair_copies_other_block_to_local_path`.
- **Symptom.** A worker that had lost a piece got the whole block at `part-0.parquet`, in place of its own block. Its next
  correction was refused as `superseded_copies`, and the remedy, `--remove`, dropped 4,000 of 8,000 rows.
- **Cause.** `select_sources` listed a whole copy at its holder's path for any former holder of the block. That also
  applied to a worker that had held a whole copy at another path.
- **Fix.** With worker-local paths, a whole copy is listed only at a location that the last commit recorded for that
  worker and block, or at the path to which the holder has renamed that. Any other is in `path_mismatches`, which the
  command prints with a remedy and exit code 1.
- **Cost.** The operator must choose the destination of such a file, even if its holder's path would have been free.
  That includes a missed rename whose old path has a new file: its record equals that of a replica under another name.
- **Test.** `test_holder_of_a_piece_gets_no_worker_local_path_of_another_worker` and
  `test_source_has_the_worker_local_path_of_the_lost_copy` in `placement/test_missing_files.py`;
  `test_copy_at_another_path_is_reported_with_a_remedy` in `end_to_end/commits/test_local_replicas.py`

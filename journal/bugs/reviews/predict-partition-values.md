# `predict` had other partition values than the workers

- **Found by:** an independent tester (a model), on public reports and clients:
  `public/predict_misreads_delta_partition_time`, `public/predict_misreads_empty_delta_partition`,
  `clients/predict_takes_partition_of_working_directory`.
- **Symptom:** A Delta table's own files got the price of another month or of the fallback. `../file` got the partition
  of the working directory.
- **Cause:** `predict` parsed the path as it was typed, and workers read the log.
- **Fix:** `predict` and `block split` share `read_file_partitions`, which normalizes the path and reads the log.
- **Cost:** Not measured.
- **Test:** `tests/blocks/metadata/test_writer_metadata.py::test_predict_reads_partition_values_from_the_delta_log`.

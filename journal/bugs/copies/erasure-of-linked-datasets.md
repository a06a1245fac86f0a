# An erasure did not follow links between datasets

- **Found by** an independent tester (a model): `erasure_lists_file_of_linked_partition` and `erasure_omits_output_of_linked_dataset`.
- **Showed:** It listed for deletion a file of a tagged snapshot of a dataset that links to a partition, and omitted a linked dataset's output.
- **Cause:** A block's id includes its partition values, which differ between the two roots. Only the erased dataset's outputs were examined.
- **Fix:** The worker reports the ids that other datasets give to the same inode. A file is kept if any of them is needed, and an output of any dataset is
  listed if its snapshot has an erased id.
- **Cost:** An erasure scans every dataset on the workers' disks.
- **Test:** `tests/end_to_end/operations/test_needed_copies.py`, `test_erasure_covers_a_dataset_that_links_to_a_partition`.

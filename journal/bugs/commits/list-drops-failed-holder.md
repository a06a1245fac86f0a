# A file list dropped the files of a failed holder

- **Found by:** an independent tester (a model), on histories.
- **Scripts:** `list_drops_files_of_empty_disk`.
- **Showed:** a list made from the disks omitted an unmounted or truncated file, which left the dataset (17 SE).
- **Cause:** only a silent holder protected an unlisted block.
- **Fix:** a list needs the same evidence of a deletion as a row count.
- **Cost:** deleting a worker's last file needs `--remove`.
- **Test:** `tests/coordinator/test_commit_evidence.py`: `test_list_drops_no_file_of_a_failed_holder`.

# An unmounted subdirectory refused a fit instead of delaying it

- **Found by:** An independent tester (a model), on the operator's tools.
- **Scripts:** `operator/unmounted_subdirectory_refuses_fit`.
- **Symptom:** A fit of an earlier snapshot was refused at once while the volume of its removed files was absent.
- **Cause:** Only a worker without any file was suspected of a missing volume.
- **Fix:** Workers report empty directories. One above a missing block delays the job: until `delay_timeout` if it is
  a holder's and older than the block, and otherwise for 15 s, because deleting files also leaves empty directories.
- **Cost:** A job on files that were deleted from a directory that remains is refused 15 s later.
- **Test:** `tests/coordinator/inventories/test_unmounted_directories.py`.

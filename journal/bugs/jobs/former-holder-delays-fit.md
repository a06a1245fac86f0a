# A former holder's empty directory delayed a fit until its timeout

- **Found by:** A history of `tests/history/` with the nightly dataset, 120 s of faults and seed 17. No release had it.
- **Symptom:** A fit of an earlier snapshot was still delayed after 205 s, although a commit had removed its file and no
  worker had a copy. It should have been refused after 15 s.
- **Cause:** The [fix for unmounted subdirectories](../files/unmounted-subdirectory.md) took every empty directory that is
  older than the block for a mount point. The block had moved to another worker, as a copy with a later modification time.
- **Fix:** Only a recorded holder's directory delays the job for longer than 15 s.
- **Cost:** If a file moves after a snapshot onto a volume that is then unmounted, and a commit removes the file, a job on
  that snapshot may get a retryable refusal after 15 s.
- **Test:** `tests/coordinator/inventories/test_unmounted_directories.py`.

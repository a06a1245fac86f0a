# A segment that late claims had replaced was logged as damaged

- **Found by:** a developer (a model), in a worker's log.
- **Showed:** A `segment_damaged` warning during a night with late claims, although the disk was sound. No result was affected.
- **Cause:** A task lists the segments, and opens one later. If its successor had removed it in between, the missing file counted as damage. The test shows this sequence; that the logged case was the same is not proven.
- **Fix:** A removal first renames the directory. So a listed directory that lacks a file is damaged, and one that is no longer listed gives no warning.
- **Cost:** One rename for each removal.
- **Test:** `tests/worker/test_segment_removal.py`.

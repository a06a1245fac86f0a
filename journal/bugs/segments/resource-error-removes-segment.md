# A lack of file descriptors removed a segment

- **Found by:** the design review of 0.6.0 (a model), with an injected error. It was not shown on a running cluster.
- **Showed:** After "too many open files", the worker removed an intact segment, and had to build it again.
- **Cause:** Every `OSError` counted as damage, both when a segment's buffers were opened and when its record was read.
- **Fix:** `EMFILE`, `ENFILE` and `ENOMEM` only make the segment unavailable for that call. Any other error still removes it, since an unreadable segment would otherwise never be replaced.
- **Cost:** None.
- **Test:** `test_lack_of_file_descriptors_removes_no_segment` in `tests/worker/test_segment_lifecycle.py`.

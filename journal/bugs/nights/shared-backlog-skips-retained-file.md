# A backlog in shared storage skipped a retained file

- **Found by:** an independent tester (a model): `shared_backlog_skips_retained_file`.
- **Showed:** One delivery of a backlog added 3,000 rows without claims. The next merged them into 33,000, and retained the file. The run was published, although it is held on a worker's disk.
- **Cause:** Workers loaded only the listed objects, and a listing omits `_retained/`. So the commit knew neither the file's row count nor a source from which a run could [read it](../../diluted-deliveries.md#the-design).
- **Fix:** If a superseded delivery's new file is absent or overwritten, the commit lists that path's versions in `_retained/`, and the workers load them with the other files. The delivery's record keeps the source of each added block that the snapshot lacks, in the new field `replaced_sources`. A deleted or invalid file is still estimated. A failure that may pass makes the commit wait, since it would otherwise leave the file unjudged for good.
- **Tried:** Another tester's `unreadable_retained_file_refuses_backlog` showed that a denied `_retained/` refuses a correct backlog, which 0.6.0 commits. Treating a denial like a deletion passed that script, but published the test's faulty file. So the refusal stays, and the changelog has its remedy.
- **Limit:** Versions in the directories of the backlog's own deliveries are preferred, and other directories count only for a path without one. Otherwise a file that is overwritten each night would load all its retained versions. Earlier versions in a bucket with versioning are not searched.
- **Cost:** A commit of one delivery, or a backlog that replaces none of its own files, makes no further request. Any other lists `_retained/` once for each attempt, and downloads the replaced files. The workers keep those until the next commit. This was not timed.
- **Test:** `tests/end_to_end/nights/test_diluted_deliveries.py`, and `tests/shared/test_plain_files.py` for S3 and a new leader.

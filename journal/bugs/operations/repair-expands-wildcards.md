# The repair steps copied another file

- **Found by.** An independent tester (a model), on the operator's tools.
- **Scripts.** `repair_steps_expand_wildcards`.
- **Symptom.** `claims[1].parquet` got the bytes of `claims1.parquet`.
- **Cause.** The holder expands wildcards in the source argument of rsync.
- **Fix.** Each path goes through `--files-from`, with its directory as the destination. Checked with rsync 3.4.4 and 3.5.0.
- **Cost.** Not measured.
- **Test.** `end_to_end/operations/test_remote_repair.py`

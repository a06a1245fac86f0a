# One damaged result made an earlier backup unusable

- **Found by.** An independent tester (a model), on the operator's tools.
- **Scripts.** `damaged_result_blocks_earlier_backup`.
- **Symptom.** `store restore` refused the whole file.
- **Cause.** Earlier releases copied results without verifying them.
- **Fix.** For formats 1 to 3, results are restored as they are. A damaged one fails when it is read, and the next
  backup names its job.
- **Cost.** Not measured.
- **Test.** `store/test_damage.py`

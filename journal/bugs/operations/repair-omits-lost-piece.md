# `dataset missing` listed nothing for a worker that had lost a piece

- **Found by.** An independent tester (a model), on histories of commits and faults: `missing_list_omits_lost_pieces`.
- **Symptom.** A block had pieces on four workers. One lost its disk, and a commit ran before its repair. The repair
  steps then copied nothing and exited with 0, and the block stayed under-replicated.
- **Cause.** `_Target._is_assigned` counted each holder of one piece as a whole replica.
- **Fix.** It counts the copies of the least replicated row, plus the recorded holders that now have none of the rows.
- **Cost.** It looks up the files of each under-replicated block once more; not measured.
- **Test.** `test_lost_piece_is_listed_after_a_later_commit` in `placement/test_missing_files.py`

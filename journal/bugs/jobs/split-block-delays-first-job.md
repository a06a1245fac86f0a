# The first job after `block split` reported `unreachable_blocks`

- **Found by.** An independent tester (a model), on the core: `split_block_refuses_first_job_with_zero_delay_timeout`.
- **Symptom.** With pieces on two workers and the original deleted, the next job was delayed for 1 s, and with
  `--delay-timeout 0` it was refused.
- **Cause.** The first exchange starts on the previous inventory, so its task for the whole block fails. That excluded
  the worker from all rows of the block until the retry, including those of its piece.
- **Fix.** An exclusion ends once the worker's inventory lacks some of the failed task's rows of that block. A failure on
  rows that it still lists waits for the retry as before.
- **Cost.** One look-up for each exclusion when rows are scheduled again; not measured.
- **Test.** `test_failure_on_a_split_block_excludes_only_a_holder_of_the_failed_rows` in `coordinator/core/test_machine.py`

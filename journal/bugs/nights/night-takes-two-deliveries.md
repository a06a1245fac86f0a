# An incremental night took a snapshot of two deliveries

- **Found by.** An independent tester (a model), on the operator's tools.
- **Scripts.** `second_model_night_still_gets_later_rows`.
- **Symptom.** A night had 60,000 rows instead of 40,000.
- **Cause.** A later night of another model had committed both deliveries directly onto the parent.
- **Fix.** An incremental list without `--expect-rows` states a difference from its parent. So the coordinator returns
  a later snapshot only if the list or `--remove` names every block in which that differs from the parent. A first night
  whose list is already committed takes the last commit's parent.
- **Tried.** Comparing the counts of blocks and of lines in the script. It missed replaced and removed files, and
  refused worker-local paths, of which one line lists several files.
- **Cost.** Such a commit loads its parent, and a first night makes a dry run; not measured. A second model that lists
  only part of a commit needs `--parent` or `--expect-rows`. A list without hashes cannot say which version of a listed
  path it means.
- **Test.** `end_to_end/test_second_model_night.py`

# The rollback steps left nights that the earlier release cannot read

- **Found by.** An independent tester (a model), on the operator's tools.
- **Scripts.** `rollback_night_exits_two`.
- **Symptom.** The first night of 0.4.0 exited with 2.
- **Cause.** It passed a result of format 4 as `--previous`.
- **Fix.** The steps now move those nights away. The script follows the former steps, so it still fails.
- **Cost.** Not measured.
- **Test.** None in the repository, since it needs release 0.4.0. The script was run with the new step.

# An etcd member voted again after it had lost its disk

- **Found by.** An independent tester (a model), on the operator's daily tools.
- **Scripts.** `emptied_etcd_member_loses_commit`.
- **Symptom.** With a lagging member it formed a majority without an acknowledged commit.
- **Cause.** The unit bootstrapped the member at any start without data.
- **Fix.** Such a start needs the file `allow-empty-start`. Only the first `init` writes it, and the unit deletes it. An
  old disk image is still not recognized.
- **Cost.** Replacing a member takes one more step.
- **Test.** `cli/test_init.py` runs the unit's commands, without systemd.

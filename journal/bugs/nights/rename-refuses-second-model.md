# The next delivery's rename refused a second model's night

- **Found by.** An independent tester (a model), on nights.
- **Cause.** An incremental list with a stale parent may change nothing, but it included each rename on the disks.
- **Fix.** Such a list keeps the committed path of a block that it does not name. The rows are the same, and the next
  commit records the rename.
- **Cost.** Not measured.
- **Tests.** `test_delayed_list_postpones_only_an_unlisted_rename` and `test_first_night_takes_the_commit_of_its_delivery`.

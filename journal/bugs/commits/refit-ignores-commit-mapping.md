# `refit(commit={...})` committed without its options

- **Found by.** An independent tester (a model), on nights. No script.
- **Cause.** The client took the HTTP form of `commit` for `True`, so `expect_rows` did not protect the commit.
- **Fix.** A value other than a boolean or `None` is a `TypeError`.
- **Test.** `test_refit_does_not_ignore_a_mapping_of_commit_options`

# A delayed night took the files of a later commit without a name

- **Found by:** an independent tester (a model): `k18_delayed_night_takes_manual_commit`, without its `--name`.
- **Showed:** Night 2 was published with the rows of night 3.
- **Cause:** A commit by hand of this night's files, and one of a later night's, [leave the same evidence](../../stated-commits.md#what-remains).
- **Fix:** A night without hashes that changes no file of such a commit is refused, and `--parent` states that the files are its own. A revert, and a commit before the first night, need no statement. At first a row count did not suffice either. That refused each night of a growing table which another scheduler commits, so a table's version, or a count that has changed since the last night, now counts as the statement.
- **Cost:** After such a commit, a night without changes and without a new count needs `--parent`. **Still open,** with an expected failure: a later night that has exactly the delayed night's new count.
- **Test:** `tests/end_to_end/nights/test_night_order.py`.

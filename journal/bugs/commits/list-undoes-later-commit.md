# A list undid a revert or a later commit

- **Found by:** an independent tester (a model): `hashed_list_undoes_revert`, `whole_list_undoes_revert`,
  `delayed_hashed_list_drops_later_commit`, `delayed_full_list_drops_named_commits`, `stale_parent_publishes_later_rows`.
- **Showed:** A reverted file was published, another producer's file was dropped, or a delayed night got a later night's rows.
- **Cause:** The check of later commits saw only delivery files, and the client's default `parent` could not be told from a stated
  one. A commit without changes ignored its parent, and named lists did not count as deliveries.
- **Fix:** `commits/ordering.py` checks the options of a list or a scan as it checks a file. The client marks its default parent.
  A name always needs the right parent, and a first full list is refused after a named commit.
- **Cost:** A list that undoes another commit on purpose needs `--parent`.
- **Test:** `tests/datasets/scenarios/deliveries.txt`, `tests/datasets/test_sources.py`.

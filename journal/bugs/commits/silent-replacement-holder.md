# A silent replacement worker lost its files

- **Found by:** an independent tester (a model), on histories.
- **Scripts:** `list_drops_files_of_silent_replacement`.
- **Showed:** a worker replaced a retired one and went down, and a list dropped its file (17 SE).
- **Cause:** only the holders at the last commit counted.
- **Fix:** a member that has joined since may hold any block, and any member a retired holder's. As many silent members as a block has replicas may have received all its copies, unless it is in a Delta table.
- **Cost:** `--remove` is needed while such members are silent.
- **Test:** `tests/coordinator/test_commit_evidence.py`: `test_failed_member_may_have_the_files_of_a_retired_holder`, `test_silent_new_member_may_have_a_moved_file`, `test_file_that_moved_to_a_silent_earlier_member_is_not_dropped`.

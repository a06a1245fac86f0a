# A silent replacement worker lost its files

- **Found by:** an independent tester (a model), on histories.
- **Scripts:** `list_drops_files_of_silent_replacement`.
- **Showed:** a worker replaced a retired one and went down, and a list dropped its file (17 SE).
- **Cause:** only the holders at the last commit counted.
- **Fix:** a member that has joined since may hold any block, and any member a retired holder's. A move between two earlier members without a commit still looks like a deletion while the recipient is silent.
- **Cost:** `--remove` is needed while such a member is silent.
- **Test:** `tests/coordinator/test_commit_evidence.py`: `test_failed_member_may_have_the_files_of_a_retired_holder`, `test_silent_new_member_may_have_a_moved_file`.

# A copy of a commit entered a dataset that was created again

- **Found by:** an independent tester (a model): `copy_of_commit_enters_recreated_dataset`.
- **Showed:** A wrong first delivery was undone by deleting the dataset. After a change of leader, a delayed copy of its request committed the wrong files to the new dataset.
- **Cause:** Only the present snapshots were searched for the request's id.
- **Fix:** The id of a deleted snapshot gets a conflict.
- **Cost:** None.
- **Test:** `test_copy_of_a_commit_does_not_enter_a_recreated_dataset` in `tests/coordinator/jobs/test_repeated_requests.py`.

# Workers of a shared dataset confirmed an old store

- **Found by:** the author of the [quorum](../../write-quorum.md) (a model), as a known issue.
- **Showed:** Two of three workers were killed, and a dataset was created. With an earlier image of the store and those two workers, the leader served, and the dataset was gone.
- **Cause:** Only workers with files on their disks were in the quorum, so a write needed no worker.
- **Fix:** Without such workers, the connected ones are the quorum, and one of them must save each write's revision. If none of them is connected, others replace them.
- **Cost:** Writes wait while no worker is connected. A cold start needs all workers that were connected at the end, each with its state directory, or `store confirm`.
- **Test:** `test_workers_of_a_shared_dataset_that_missed_a_write_do_not_confirm_an_image`. Replaced workers that return alone have an expected failure.

# A removed worker of a shared dataset blocked every restart

- **Found by:** an independent tester (a model), in the [quorum of shared datasets](shared-workers-confirm-old-store.md): `removed_shared_worker_blocks_every_restart`.
- **Showed:** After one of two workers was drained and removed, each restart of the coordinator needed `store confirm`.
- **Cause:** A quorum keeps two workers until one is retired, and a shared dataset has no retirement.
- **Fix:** An absent worker leaves if it is draining, or had no files at the last commit. Shrinking to one worker at any absence would let either of two workers confirm an image that lacks the other's writes.
- **Cost:** If that last worker stops and the removed one returns, it [replaces the quorum](../../write-quorum.md#what-remains).
- **Test:** `test_last_worker_of_a_shared_dataset_needs_no_drained_or_former_one`.

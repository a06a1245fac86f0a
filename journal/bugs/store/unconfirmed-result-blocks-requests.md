# One unconfirmed result blocked earlier results and drains

- **Found by:** an independent tester (a model): `completed_fit_blocks_drains_and_results`.
- **Showed:** Without a quorum, one fit completed. From then on, earlier results, drains and their undoing got 503.
- **Cause:** Every request that may write, and every complete job, waited for the latest decision of any request.
- **Fix:** A complete job waits for its own revision. Submissions, drains and retirements do not need the quorum.
- **Cost:** The status of a run or a delivery still waits for the latest decision.
- **Test:** `tests/store/test_cluster_restore.py`.

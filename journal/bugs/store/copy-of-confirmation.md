# A delayed copy of `store confirm` confirmed an old store

- **Found by:** an independent tester (a model): `copy_of_store_confirm_confirms_old_store`.
- **Showed:** A later leader with an old image accepted a copy of an answered request, and served that image.
- **Cause:** The confirmation is in memory, and only a write checked the receipt.
- **Fix:** A leader that does not serve checks the receipt first.
- **Cost:** If the leader changes between the receipt and the response, the command gets `conflict` and must be run again. An image from before the receipt cannot recognize the copy.
- **Test:** `tests/store/test_cluster_restore.py`.

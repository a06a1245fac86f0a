# One answer turned off every check of a revert

- **Found by:** an independent tester (a model): `settled_revert_doubles_later_restatement`, `later_full_list_undoes_revert`.
- **Showed:** After `--parent` had kept a restored file, its restatement gave 6,000 rows of 4,000, and a full list brought the bad file back.
- **Cause:** The answer was saved for the whole revert.
- **Fix:** It is saved for the blocks that the answered delivery affected, as `settled_ids`. The check of dropped blocks is never settled.
- **Cost:** One question for each night that corrects a further part of a reverted delivery, and 16 bytes for each affected block.
- **Test:** `tests/datasets/scenarios/deliveries.txt`.

# Row counts were misread as a merge, or as none

- **Found by:** an independent tester (a model), who attacked [the previous fix](dilution-is-overlooked.md).
- **Showed:** Correct nights were held after the revert of a restatement, and after a small file was overwritten beside a large new one. A faulty retained file was published after a rewrite with older files into files of its own size.
- **Cause:** `find_dilutions` took a revert's restored blocks for a new delivery. One test of the largest successor decided both whether to read the replaced files and whether to estimate them, and the rewrite's other inputs did not count.
- **Fix:** Restored blocks belong to the delivery that first added them. [Any evidence of a merge](../../diluted-deliveries.md#which-deliveries-are-diluted) has the retained files read, and evidence that a restatement also explains is no basis for an estimate.
  A further tester's `restated_month_is_held` restated 30 equal daily files after a missed night, and was held with a ratio of 29.87. Growth alone is no basis for an estimate if the step removed about as many rows as it added, in files of the same size.
- **Cost:** More runs after a missed night read retained files, and the journal's table lists the histories that remain ambiguous. A block that no run has judged, and that a published snapshot had lost, is not judged alone if it is restored and merged before the next run.
- **Test:** `tests/coordinator/models/test_delivery_steps.py` and `tests/end_to_end/nights/test_diluted_deliveries.py`.

# Four histories hid that a delivery was diluted

- **Found by:** an independent tester (a model), who attacked [the fix](unjudged-delivery-counts-as-passed.md).
- **Showed:** Faulty rows were published after a compaction of only the delivery's small files, after the revert of a later rewrite, if the retained file's holder had missed the commit, or if a later faulty night took the only hold while `mean_bounds` were unchecked.
- **Cause:** The dilution counted the delivery's untouched files, and lost restored blocks. An unknown row count stayed unknown. A limit without a value named no delivery.
- **Fix:** The share is that of the replaced rows, and a restored successor is one again. A run asks the workers for unknown row counts. Unchecked bounds hold each diluted delivery.
- **Cost:** More deliveries count as diluted, and a run scans the dataset once more if a member has no inventory. A backlog in shared storage needed [its own fix](shared-backlog-skips-retained-file.md).
- **Test:** `tests/end_to_end/nights/test_diluted_deliveries.py`.

# A planned copy hid a restatement from a scan

- **Found by:** an independent tester (a model): `plan_copy_doubles_restated_month`.
- **Showed:** After a rebalancing, a commit without a count kept both versions of a month: 24,000 of 20,000 rows.
- **Cause:** The old block still had as many holders as `--replicas`, although the producer's worker answered without it.
- **Fix:** Without a count, a scan is ambiguous if a committed file has left a holder that answers, and its partition has a new
  file.
- **Cost:** After files have moved between workers, the first such append needs `--expect-rows`.
- **Test:** `tests/datasets/scenarios/scans.txt`.

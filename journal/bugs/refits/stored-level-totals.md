# Stored level totals depended on the levels of another snapshot

- **Found by:** an independent tester (a model), on refits and caches.
- **Shown:** `backtest_stores_wrong_level_totals`, `stored_level_totals_of_other_snapshot` and
  `restarted_worker_stores_wrong_level_totals`. A refit merged a level with thousands of claims as absent, 25 to 34
  standard errors off.
- **Cause:** The key of an entry omitted the levels, but the rows were encoded with the request's levels. Without
  checks, the encoder counted an unknown label as level 0. Idle work ran the request on files outside its snapshot.
- **Fix:** An entry first finds the labels of its own rows, and totals by those. The encoder reports a label without a
  level in every pass. Totals with a label that validation did not find refuse the job. No entry of 0.4.0 is found,
  since every key has a digest of the source code.
- **Rejected:** The levels in the key: each new label would cost a read of all rows.
- **Cost:** A file's first entry takes two passes over the factor's columns. A batch whose dictionary has an unknown
  label takes a minimum and a maximum of its codes, and a count if the label lies between them. See [the night's
  cost](../../correctness-costs.md).
- **Tests:** `programs/refit/test_refit_sequences.py`; `test_unchecked_encoding_reports_a_label_without_a_level`.

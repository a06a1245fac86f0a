# A running count was taken for subtotals

- **Found by:** an independent tester (a model), on connectors: `csv_prior_claims_refused_as_subtotals`.
- **Symptom:** Policy years with `prior_claims` and mostly empty amounts were refused.
- **Cause:** Only the few groups with two terms were tested, and 1 + 2 = 3 is common in a running count.
- **Fix:** If most rows are candidates, most groups with any term must match too.
- **Cost:** Not measured.
- **Test:** `tests/tabular/test_csv_totals.py`.

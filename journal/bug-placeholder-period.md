# A placeholder became the latest period

- **Found by:** an independent tester (a model), on the core.
- **Shown:** `placeholder_becomes_latest_period`: after 20 rows with the month 999, `predict` refused month 4, and a refit
  merged it into 999.
- **Cause:** Only scoring took a distant number for a code. The order of the periods did not.
- **Fix:** Among labels that mostly have an order, one without, or a code such as 999, -1 or 0 that does not continue them, is
  no period. It keeps its level.
- **Rejected:** Any distant number, since a dataset may pause for many periods.
- **Cost:** Not measured.
- **Test:** `test_placeholder_is_not_the_latest_period`.

# The default delivery limit lapsed without the previous snapshot

- **Found by:** an independent tester (a model), on the operator's tools.
- **Shown:** `night_after_restore_skips_delivery_limit`: a delivery without claims was published.
- **Cause:** The default bound was set only if the new files were known.
- **Fix:** It is always set with `max_rate_change`, and its null value breaks it.
- **Cost:** The first night after a restore that lacks the previous night's snapshot needs `ACCEPT_JOB`.
- **Tests:** `test_unknown_delivery_breaks_a_stated_or_default_delivery_limit`.

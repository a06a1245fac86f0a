# A combined model with a local time could not be scored

- **Found by:** an independent tester (a model): `inner_fit_with_time_zone_has_no_price`.
- **Showed:** `predict` refused every row if an inner fit read a timestamp with a local zone. Release 0.6.0 priced them.
- **Cause:** The new count of an inner fit's defaults passed it local times without their zone.
- **Fix:** The count passes the operands as the prediction itself gets them.
- **Cost:** None.
- **Test:** `test_component_reads_a_time_in_its_zone` in `tests/programs/attachments/test_combined_models.py`.

# A night that was out of order set no metric and had no audit line

- **Found by:** an independent tester (a model): `refused_night_has_no_alert_or_audit_line`.
- **Showed:** No alert fired for a refused night.
- **Cause:** That refusal returned before the commit's own reporting.
- **Fix:** Both call `report_outcome`.
- **Cost:** None.
- **Test:** `tests/end_to_end/nights/test_night_order.py`.

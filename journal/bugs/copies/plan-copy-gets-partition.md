# A planned copy got a partition from a delivery's name

- **Found by** an independent tester (a model): `plan_copy_gets_partition_from_delivery_name`.
- **Showed:** The copy of `_retained/night=…/FILE` was another block, so the drain never succeeded.
- **Cause:** The plan had its own rule for partition directories.
- **Fix:** It uses the scan's function.
- **Cost:** none.
- **Test:** `tests/placement/test_plans.py`.

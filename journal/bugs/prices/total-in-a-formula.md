# A formula multiplied a frequency by a total

- **Found by:** an independent tester (a model): `combined_model_multiplies_total`, and after the first fix `tweedie_severity_multiplies_total`.
- **Showed:** `predict(frequency) * predict(cost, exposure=1)` gave 1.59 times the amounts for a model of totals, which `export` refuses.
- **Cause:** Formulas checked only exposures.
- **Fix:** A product with a predicted count and one gamma or Tweedie prediction passes `check_claim_unit`, like an export. A sum of the two, or a count or a family of costs that cancels, does not (`tweedie_ratio_is_taken_for_severity`).
- **Cost:** A severity of a table of single claims needs the response `I(amount / 1)` here too.
- **Test:** `test_export_refuses_a_severity_of_a_stored_total` in `tests/programs/attachments/test_claim_roles.py`.

# Separation beside a wide factor is reported as `not_converged`

- **Found by:** An independent tester (a model).
- **Showed:** A flag without claims gave "Raise the tolerance" after 60 to 200 rounds.
- **Cause:** The wide fit never ran the test of a separating direction.
- **Fix:** It runs the dense fit's test after 12, 24 and 48 steps, and before any refusal. A refusal advises a higher tolerance only if that would help.
- **Cost:** Up to two exchanges at each of those steps.
- **Test:** `test_separating_number_is_named`.

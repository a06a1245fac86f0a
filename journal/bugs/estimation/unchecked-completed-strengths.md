# Two wide factors skip the exact check of their strengths

- **Found by:** An independent tester (a model).
- **Showed:** Strengths of 13.5 and 69 against 11.3 and 59, and a standard error 8.3% off.
- **Cause:** After 14 steps the fit switched to exact steps without marking the strengths as new, and the final check trusted that switch.
- **Fix:** One method makes the switch, and marks them. The gradient with exact traces is checked at the result.
- **Cost:** The script's fit takes 23 rounds.
- **Test:** `test_exact_steps_may_begin_in_any_round`.

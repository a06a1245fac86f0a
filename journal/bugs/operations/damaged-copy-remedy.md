# A repair's remedy would spread a damaged copy

- **Found by:** an independent tester (a model), on the operator's tools: `repair_steps_recommend_damaged_copy`.
- **Shown:** `dataset missing` called a damaged replica newer, and advised to copy it over the intact one.
- **Cause:** A changed file may be a correction or damage, and the message assumed a correction.
- **Fix:** A correction is delivered from the producer, and any other file is moved away. Neither step loses a copy.
- **Cost:** None.
- **Test:** `test_remedy_for_a_damaged_copy_keeps_the_intact_one`.

# An incremental night took a snapshot of two deliveries

- **Found by.** An independent tester (a model), on the operator's tools.
- **Scripts.** `second_model_night_still_gets_later_rows`.
- **Symptom.** A night had 60,000 rows instead of 40,000.
- **Cause.** A later night of another model had committed both deliveries directly onto the parent.
- **Fix.** If the commit changes nothing, its snapshot may not add more blocks than the list has lines.
- **Cost.** A second model that lists only part of a corrected night needs `--expect-rows`. A count misses replaced and removed files, which remains a known issue.
- **Test.** `end_to_end/test_second_model_night.py`

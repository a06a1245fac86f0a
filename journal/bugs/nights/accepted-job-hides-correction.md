# `ACCEPT_JOB` published the result that the same call corrected

- **Found by.** An independent tester (a model), on the operator's tools.
- **Scripts.** `accept_job_ignores_correction`.
- **Symptom.** A night had 40,000 of 45,000 rows.
- **Cause.** The reviewed file was published before the call's key and options were compared with the record.
- **Fix.** The comparison comes first.
- **Cost.** Not measured.
- **Test.** `end_to_end/nights/test_nightly_script.py`

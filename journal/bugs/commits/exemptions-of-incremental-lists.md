# Two exemptions let an incremental list skip a night

- **Found by:** an independent tester (a model), on the fixes to the commit rules.
- **Showed:** a snapshot lacked one night's rows.

| Script | Cause | Fix |
|---|---|---|
| `delayed_count_hides_redelivery` | A row count acknowledged every redelivered file | It acknowledges only those that are not later than the listed files |
| `marker_on_empty_new_member_halves_delivery` | Any unreadable file showed that a volume was mounted | A sidecar file does not |

- **Cost:** a removed file that a restore copies after the listed files needs another stated result.
- **Test:** `tests/end_to_end/test_commit_rules.py` and `tests/coordinator/test_commit_evidence.py`.

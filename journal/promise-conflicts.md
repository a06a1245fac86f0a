# Conflicts among the promises of 0.6.0

An independent tester (a model) listed the promises of the brief and the manual, and found 25 places where two of them disagree. Each
was decided by one rule: if the product is weaker than a promise, the product changes, and if a page is wrong, the page does.

## The product changed

| Conflict | Decision |
|---|---|
| 10. A fault only delays or refuses a job, yet three kills or five crashed leaders failed one | They no longer fail it; see the [jobs' faults](bugs/jobs). A full output disk still fails a scoring job, since it is no crash, pause or network failure |
| 13. Nothing is deleted by default, yet a night's job was deleted after 100 results | A model keeps all results. A published file has a compact manifest, and the store has the full one |
| 14. A hold outlasts any update, yet wider limits or `model delete` ended it | A hold belongs to the dataset |

## The product is still weaker

Each has a strict xfail test and a line in the README's known issues.

| Conflict | State |
|---|---|
| 11. One holder of each row is enough, yet scoring waits for a worker that stopped during the rename | [Two histories leave the same evidence](bugs/jobs/scoring-waits-for-a-rename.md) |
| 16. A worker's state may be lost, yet some removed Delta files are served only from it | Column names are now in the store. Deletion vectors and randomized prefixes past their retention could be too, but are not |

## A page was wrong or incomplete

| Conflict | Correction |
|---|---|
| 1. Only sums cross the network, yet workers send hashes, labels and distinct values | The README says that no row does, and the guarantees list what is sent |
| 4. Rows never move, yet workers read shared storage and operators copy files | Neither is a row that leaves a worker through the product. The guarantees name the operator |
| 7. A round uses only sums of its own estimate, yet refits convert stored sums, and early rounds borrow a curvature | The conversion is exact, and a borrowed curvature enters a certificate only through a proven bound. The guarantee says both |
| 8. Each fit proves 0.01 standard errors, yet `--tolerance` can be 1, and the proof holds at the reported strengths | The README says "by default", and the guarantee names what the pooled fit shares with the result |
| 12. Standard errors are within 1%, yet a sketch can exceed that | The guarantee names the sketch, whose error the result reports |
| 15. A snapshot is never lost, yet a vacuum expires it | The guarantee names the two commands that state that intent |
| 17. A column that a Delta file lacks is null in shared storage, and unusable on disks | The page on Delta tables names the difference. On disks the fit is refused, so neither gives a wrong answer |
| 18. A hash depends only on the value, yet a `float32` hashes as its widened bits | Of 5,000 fractions, `hash(f) % 2 == 0` selected 2,566 as `float64` and 2,530 as `float32`. Hashing the shortest decimal would move the rows of existing holdouts, which is the stronger promise. The page says to hash an identifier |
| 19. With `disk_cache_bytes = 0` no row is written, yet shared files are copied | The page names their own quota |
| 20. Every connection has TLS, yet a worker's health check has none | The guarantee names it. It is off by default, and reveals nothing |
| 21. The nightly script turns exit code 75 into 3 | Both mean a refusal that a repetition may pass. Schedulers depend on the released codes, so the page says it |
| 22. An invalid result exits with 2, and an edited one with 1 | Measured: a truncated file gives 2, and an edited coefficient fails its verification with 1. The table of codes says so |
| 23. The changelog counted 17 refusal codes of commits, and the manual 20 | The changelog was wrong. `--remove` needs a count in a scan, and none beside a list, as both pages say |
| 24. `_month=1` is hidden on one page, and refuses a scan on another | These are two cases: beside `month=2`, and alone. The second now has another example |
| 25. A probit coefficient has no relativity, yet the tables excepted only the identity link | Measured: the tables have none for probit either |

## The brief and the manual differ

The manual promises none of these, and each is measured there.

| Conflict | State |
|---|---|
| 2. The vectors are small | Their size depends on the model and never on the rows. The main job's reply has a matrix of 60 by 60 |
| 3. The cross table is never sent, yet its products can determine it | The manual now says [what the coordinator learns](../docs/wide-factors.md#what-the-coordinator-learns) |
| 5. One or two rounds | That holds for the main job, and for 262 of 263 Poisson fits of the [study](../docs/study.md) |
| 6. The pilot averages extrapolated fits | It extrapolates score pairs, which the [study](../docs/study.md) compares with that. The certificate does not depend on the pilot |
| 9. 800 workers | The largest real cluster had 496, and 800 were emulated |

# One skipped night refuses all later nights of a model

- **Found by.** An independent tester (a model), on [the base of a night](base-refuses-timely-nights.md).
- **Showed.** Two models share files that each delivery replaces, and state no hashes. After B missed a night, each later night of B
  was `stale_parent`. Conversely, B's delayed run of an unchanged night published the next correction
  (`unchanged_night_publishes_later_correction`, `skipped_night_publishes_later_correction`).
- **Cause.** A request did not say which night it was, so the base advanced only with the model's own commits.
- **Fix, of the delayed run only.** `nightly.sh` ends each commit's key with `@NIGHT`, unless the name has other characters than ASCII letters,
  digits and `._:+=-`. The base itself is compared too if another model got it for this night, or has committed only a later night. Names count
  only if they differ in numbers alone, have the order of their snapshots, and agree on every common night since the model's second-last
  snapshot, of which there must be one. On a corrected night, any shared snapshot agrees; comparing first attempts alone disabled the names
  (`delayed_night_publishes_later_rows_after_corrected_night`). A first night is also compared with the snapshot of another model's night of its name, and with all
  later ones. Its base precedes that night's first attempt (`first_night_publishes_later_rotation_after_corrected_night`). Names only add refusals.
- **Reverted.** The base also advanced to the latest snapshot of any model's earlier night, which ended the refusals after a skipped night.
  Another independent tester (a model) showed that names with an offset can agree on an unchanged night, after which a delayed night published
  the next delivery (`offset_night_names_publish_later_delivery`). So did a delayed night that no model had committed, even with equal names.
  The refusals after a skipped night therefore remain, with any name (`night_name_with_space_disables_ordering`,
  `skipped_night_after_corrected_night_refuses_all_later_nights`). Their tests have the mark `SKIPPED_NIGHT`.
- **Cost.** A correction between two models' runs of one unchanged night refuses the second run, until the first model commits it
  (`timely_night_refused_after_other_model_corrects_unchanged_night`: a superseded commit counted too). Each commit with a base reads the dataset's
  keys from memory; not measured. No stored format changes.
- **Kept refusal.** If each model counts its own runs, a timely first night "1" has the store, disks and request of a delayed night 1, and is
  refused (`timely_first_night_refused_with_run_counters`). Accepting it would publish a later delivery as the delayed night.
- **Tests.** `coordinator/test_commit_base.py` and `end_to_end/test_night_bases.py`.

## A commit without a name still refuses later nights

A model publishes night 1. A manual commit then has the stated result with other rows, and no other model commits a later night.
These histories have the same store, disks, names and requests, so no fix is possible:

| | Manual commit | Night 2 finds | Night 3 finds |
|---|---|---|---|
| Timely | A correction of night 1 | Delivery 2 | Delivery 3 |
| Delayed | Delivery 2 | Delivery 3 | Delivery 4 |

Any rule that forgets night 2's refusal publishes delivery 4 as night 3. A model that has never published is in the same position,
since no common night shows what its names mean. One `--parent`, or one whole list with hashes, ends the refusals. The xfail is
`test_refusal_does_not_repeat_on_timely_nights`.

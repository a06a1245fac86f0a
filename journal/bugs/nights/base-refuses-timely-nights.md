# The base of a night refused timely nights

- **Found by.** An independent tester (a model), on [the wider comparison](incomplete-night-base.md), which caused
  these `stale_parent` refusals. Each repeated until an operator passed `--parent`.

| Script | Cause | Fix |
|---|---|---|
| `killed_second_model_refuses_nights` | Only the key of a commit that made a snapshot was a base | Every commit's key is one |
| `new_model_refuses_second_night`, `skipped_night_refuses_timely_nights` | `unchanged_count` counts a model's commits, so a model with fewer seemed delayed | The count is removed |
| `first_night_refuses_window` | `--remove` had to match a path in the base, which a first night lacks | It then matches the compared snapshot alone |
| `upgrade_ignores_unpublished_night` | `nightly.sh` did not pass the keys in `.NIGHT.commit` of earlier releases | It passes them |
| `first_night_reads_all_snapshots` | A first night loaded every snapshot of equal size (25 s against 2.9 s for 200 of 10,000 files), and any old window refused it | It is compared with the last two |

- **Remains.** Four delayed nights without hashes publish a later delivery, because a timely night has the same store,
  disks and request. The wider comparison refused the last three, with their timely counterparts. Each has an `xfail` test.

| Delayed | Timely |
|---|---|
| B skips an unchanged night, and runs the next two before A (`skipped_night_publishes_later_correction`) | Both run one unchanged night, and B runs the next before A |
| B runs an unchanged night, and A runs it after the next delivery has arrived (`unchanged_night_publishes_later_correction`) | A skips that night, and runs the next |
| A first night whose `--remove` also matches a file of its own snapshot, as in a rotation | The first night is the later delivery |
| A first night after two later snapshots, of which the first fits no longer or has the latest rows | The first night is the last delivery |

- **Since.** [The nights' names](skipped-night-refuses-later-nights.md) separate these pairs if another model has committed
  that night through `nightly.sh`. They remain for commits without a name.
- **Tried.** Counting only commits since the model's last, and only if a snapshot followed. That still refused every night
  of a model that skips an unchanged weekend, or whose peer repeats a night with a new key.
- **Tests.** `end_to_end/test_night_bases.py` and `coordinator/test_commit_base.py`.

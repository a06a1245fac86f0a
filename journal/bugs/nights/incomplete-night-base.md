# The base of a night missed later deliveries, and refused timely nights

- **Found by.** An independent tester (a model), on [the base of a night](delayed-night-base.md). The first row was known.

| Script | Cause | Fix |
|---|---|---|
| None | A first night had no base, so it published a later correction | It is compared with the last two snapshots |
| `restore_disables_base` | A base that the store lacked was ignored | `base` lists the last 100 nights, and the first that the store has counts |
| `killed_night_refuses_later_nights`, `killed_night_refuses_its_correction` | The script had not recorded its own snapshot | `base` also has the commits' keys |
| `unchanged_night_publishes_later_correction` | An unchanged night left no snapshot | Open: a count of unchanged deliveries [refused timely nights](base-refuses-timely-nights.md) |
| `rotated_window_publishes_later_night` | `--remove` was matched with a file's later path | It must also match the path in the base |
| `delta_removal_counts_as_compaction` | A live file that `--remove` dropped counted as compacted | A later version of the table must have removed each file |
| `bare_local_path_publishes_later_file` | Only differing blocks could match a path without a worker | All blocks of the snapshot can |
| `committed_compaction_refuses_night` | Only an uncommitted compaction was recognized | A snapshot records that it is one |

- **Cost.** A timely first night without hashes needs `--parent` if one of those snapshots has its stated result with
  other rows. Two new fields with defaults.
- **Tests.** `end_to_end/test_night_bases.py` and `coordinator/test_commit_base.py`.

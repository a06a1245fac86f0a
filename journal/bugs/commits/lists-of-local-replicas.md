# A list of worker-local replicas committed two versions of a file

- **Found by:** an independent tester (a model), on histories.
- **Showed:** the first two scripts counted a corrected file twice (4.5 and 2.8 SE). The third was a false refusal.

| Script | Cause | Fix |
|---|---|---|
| `local_replica_list_doubles_correction` | Any list could keep a superseded block | At its committed location, that takes its hash or a row count |
| `silent_local_holder_doubles_correction` | A commit kept a silent holder, but not its locations | It keeps both |
| `local_list_refuses_split_replica` | A hash selected pieces only if no worker had a whole copy | It also selects those of the entry's worker |
| `unrecorded_local_replica_doubles_correction` (3.4 SE) | Only committed locations were checked | So are those on workers that no commit has recorded as holders |
| None | A correction that reached only such a worker was a new file | A worker reports the block that a scan last found at the path. If that one is committed and stays, the commit needs its hash or a row count |

- **Limit:** a correction that reaches only an unrecorded holder, before any scan saw its copy, leaves the disks, store and request of that
  worker's own new file. A worker also forgets that copy if it loses its state, or if a scan finds the path absent or with a third version.
- **Limit:** an earlier release's record lacks a silent holder's locations until a commit that the holder answers.
- **Regression:** the last rule also refused a recorded holder that had rotated the old block to its committed path, as another independent tester
  (a model) found (`rotated_backlog_list_refused_with_local_paths`). It now applies only to unrecorded holders.
- **Cost:** a worker's own new file at the path of such a copy needs the same confirmation. A coordinator keeps one more byte for each
  file, and 34 for an overwritten one. Speed: not measured.
- **Test:** `tests/end_to_end/commits/test_local_replicas.py` and `test_file_evidence.py`.

`rehomed_file_refuses_list` is an open false refusal that the last fix caused. `list_replica_locations` takes a new holder at any
path for a lagging replica. Requiring the committed path would miss a replica under another name. The xfail is
`test_list_keeps_a_moved_file_beside_the_successor_at_its_old_path`.

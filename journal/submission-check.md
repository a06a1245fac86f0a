# The check for a forgotten commit, and hidden files

## Before the acceptance

Release 0.5.0 checked each worker's files during the job. For a worker that returned, it had to decide whether a file preceded the
submission, from modification, change and birth times and from the renames of directories. Each threshold had two sides: W15 and R10,
W24 and R8, and R18.

| Option | Result |
|---|---|
| Check only the job's first scan, after the acceptance | Overlaps the first exchange. But a new leader must repeat the check on later files, or the store needs a second write |
| Scan, and then accept or refuse | Chosen. The job needs no second scan, and a resumed job is simply pinned |

The check waits for a worker that answers probes, as long as `delay_timeout`, and not for one that is late. In the first second of a
coordinator's leadership it also waits for members that have not connected, or a restart would hide every file. A refusal is saved as a
final job in one write, so clients see the same status and reason as before. A removed block on a disk refuses no job.

The scan no longer overlaps the first exchange. On one worker with 2,000 small files, a fit without `--snapshot` took 132 and 142 ms, against
120 and 124 ms in 0.5.0; with 5,000 files it took 414 against 253 ms, in one run on a busy machine. Runs and `refit --commit` have no such check.

A commit can land between the check and the acceptance. The history checker found 13 refusals for a file that the job's own snapshot had, so a
refusal is evaluated again under the submission's lock.

`FileCheck`, `arrival_times`, `birth_times`, the workers' first inventories, and the time fields of inventories are deleted. One time is left: a
job that misses a removed block waits if an empty directory above it is older than the snapshot, because that may be a mount point. It
ends a wait, and selects no row.

## Files with hidden names

A delivery may list a file in `_retained/` or `_temp_band=1/`, and a worker must serve it (R7).

| Option | Result |
|---|---|
| A scan names the hidden paths that it needs | A path is only a label, and a worker's state is disposable, so every job would have to send them |
| Hash every whole Parquet file, and mark hidden ones as holders | Chosen. It reuses the flag of removed Delta files. A writer's finished temporary file is hashed twice if a scan sees it |

## Locales

Python decodes file names with the locale's encoding, so a worker in ISO-8859-1 read `Réunion` as another label, with another block id.
Restarting each process in UTF-8 mode would misread the command line, and would not help the Python API. So paths are converted where they
meet the file system, in `blocks/path_encoding.py`. Arrow takes UTF-8 text in every locale, which also made `predict` and `partition`
fail on such paths.

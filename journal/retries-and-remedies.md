# Retries, writers' layouts and remedies

## The key of a commit without changes

Release 0.3.0 kept an idempotency key in the snapshot that the commit made. A night without changes
made none, so its retry committed or returned a later night's files.

| Option | Result |
|---|---|
| Make a snapshot for every commit | Rejected without building: equal rows would get a new id, and lose the cached levels |
| Add the keys to the latest snapshot's record | Rejected: clients send a random key with each commit, so a polling scheduler would grow one record up to etcd's request limit |
| One small record for each such commit, under `commits/` | Chosen |

The cost is one store write in a commit that had none, so it now fails on a full store. A retry that
finds changed files while the key's snapshot is still the latest gets `reused_key`, as after any commit.

## A job whose files are gone

`evaluate` of last week's fit waited 1,800 s for a file that a commit had replaced. In `nightly.sh` it held
the lock meanwhile.

"No worker reports the block" is not enough for a refusal:

| State | Why the job must wait |
|---|---|
| The block is in the latest snapshot | An operator restores a lost machine's files, and jobs resume |
| A member is down, silent or still scanning | It may have the only copy |
| A member reports a read error, a stall, or an invalid file at the block's path | The same |
| A member that held blocks at the last commit reports no file | An unmounted volume looks like an empty directory |
| Each worker was scanned once | A file that moves from A to B is missed by an early scan of B and a late one of A |

So `RemovalCheck` starts a second scan when it finds a removed block without a holder, and refuses once
every member has answered it on its present connection. The job reads the latest commit through a
function, since the commit often arrives while the job is delayed.

Two stricter rules were rejected. If any reported problem blocked the refusal, one stray `notes.txt` would
bring back the 30 minutes, so `FileProblem.is_content_invalid` marks the files that were read in full.
If each member had to have all of its committed files, the next night's compaction would block the
refusal, and the refusal's lock would block that night's commit. The gap that remains: an unmounted
subdirectory beside other files is not detected. The refusal is then wrong but retryable.

The code stays `unreachable_blocks`. A new, non-retryable code would make a repeated idempotency key
return the old refusal after the files are restored.

`tests/simulation/test_removed_blocks.py` runs 199 schedules, and finds the removal of each of four guards.

## Writers

Spark hides a name that begins with `_` unless it has `=`. We follow it for directories only, because
our own messages tell users to hide a file with `_`. `_month=1` beside `month=2` stays hidden: Spark
never writes that, and it is how a user of 0.3.0 hides a partition.

Databricks' documentation says that readers ignore the parts of a job without `_committed_ID`. Ignoring them
here would commit a running job's table as unchanged, so they count as temporary files. The parts are
listed beside the marker, so that nobody deletes only the marker. The marker's JSON (`added`, `removed`)
has no specification that we found, and no real Databricks output was tested. So a part that its own job's
marker does not list refuses the commit, and only an explicit `removed` entry skips a file silently.

## Remedies

Messages were constants, so "state the result" followed a wrong `--expect-rows`. Now a message has the
cause and what to do on the disks, and `datasets/remedies.py` adds the options from the request.
If the workers lack the stated result, no other statement is offered: "correct --expect-rows" beside a
silent member invites the user to copy the wrong total.

A seeded test passes each offered option in random histories, and requires that its obstacle is gone.
It checks about 10,000 offers. It found that `unlisted_files` and `superseded_copies` name a moved file by
its present path, while `--remove` matches the committed one, so the advice did nothing. Adding that path
to the obstacle's `paths` was wrong: it is also where the new version is, and a script that deletes
`paths` would delete it. Only the message has it now. With worker-local paths, the advised output of
`block list` never stated a result, since it lacks `WORKER:`.

# Named tokens, roles and the audit log

One client token could commit, retire and delete, and the deletion of a published fit left no line.
The aim was the smallest mechanism that a platform team can run. Nothing here was timed: a request
costs one `hmac.compare_digest` for each configured token, and a job two log lines, as before.

## Where tokens live

| Option | Result |
|---|---|
| In the store, managed through the API | Revocation needs no restart. But a restore would revive revoked tokens, and a standby must check tokens without the store. Not built |
| `named_tokens` in `coordinator.toml` | Chosen: it extends the renewal that `init` already has. Revocation needs a rolling restart |

The key is written only once a token is issued, because 0.3.0 rejects unknown keys. `init` now writes
its record last: with the record first, an interrupted revocation could not be repeated, since the
name was already gone while the coordinators' files still had the token.

Unnamed tokens have the submitter null, not a reserved name. Every job and snapshot of formats 1 and 2
came from an unnamed token, so the defaults of the new fields are the truth, and nothing is migrated.

## Where roles are checked

The check was in `require_leader`, so a route without that wrapper was public, and `/metrics` had its
own copy. It is now one middleware: `GET` needs `read`, two listed routes need `submit`, and any other
needs `administer`. A role argument on each route would again leave a forgotten route open. The test
takes the routes from the router, and fails for one that its own table lacks.

Two rules depend on more than the route, and are in `JobService`: a submission with a commit needs
`administer`, and so does cancelling another submitter's job.

## Idempotency keys

| Scope | Problem |
|---|---|
| The cluster, as before | A night's key is predictable. A `submit` token could take it first, so that the night gets 409, or gets a job that its owner can cancel |
| Each name | An operator who repeats the scheduler's night would start a second job, whose id `ACCEPT_JOB` does not match |
| Each name, but one for all administrators | Chosen. The status stores `submitter_role`, since the configuration may change. Commit keys are unchanged, as only administrators commit |

## The audit log

Audit lines are ordinary log lines with `audit: true`. Records in the store would be atomic with their
writes, but a restore would erase them, and rejected tokens would let anyone fill the store. The price
is that a crash between a write and its line loses the line; the `submitter` in the store remains.

`snapshot_committed` is logged by the repository. A job that is cancelled during its commit does not
wait for the shielded write, so a line in `run_commit` would miss a snapshot that exists.

Rejections are limited for each event and submitter. A limit for each address would need unbounded
state, and one global limit would let a worker with an old token hide every client. A rejected client's
line has the route pattern, not the path, in which a token may have been pasted.

The test that searches the log for tokens found a leak that 0.3.0 has too: for a malformed header, as
from a token file with CRLF line endings, aiohttp logged a traceback that quoted the whole
`Authorization` line, without any rate limit. These records are now dropped; the client still gets 400.

## Left out

Roles for each dataset, limits on a `submit` token's priority or job count, and reloading without a restart.

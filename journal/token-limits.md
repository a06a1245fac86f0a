# The route table, limited tokens and reloads

A scheduler needed `administer` to run a night, every token saw every dataset, and a revocation needed a rolling restart. An operator could
see neither a rejected worker nor an unpublished model. Only the chosen option of each table was built; the others were rejected by argument.

## One table of routes

A route was a `web.get` call, its role an entry in a set elsewhere, and its types were only inside its handler. Now one `Route` has all three,
and the router, the access checks and `/openapi.json` derive from it. msgspec gives the JSON schemas. Two things need correction: its patterns have
Python's `\A` and `\Z`, which ECMAScript lacks, and it requires the tag `kind`, for which the server has a default.

The test sends the Python client's real requests through a validator, with undocumented fields forbidden, and fails unless every operation and every
kind of job has succeeded once. The document has 123 kB, and takes 64 ms to build at its first request.

## Where a list of datasets is checked

| Option | Problem |
|---|---|
| In the look-ups, through a context variable | A task that a request starts inherits the variable, so the leader's shared work would run with one token's limits |
| In each handler | A new handler is open until someone remembers it |
| Before the handler, from the route's path, query and body types | Chosen. A route with no dataset, model, job or run in them is closed, unless it states that it filters |

Reading the handlers showed five ways to another dataset that no path names. Each has a test.

| Way | Check |
|---|---|
| A saved fit names a dataset, and a refit then lists the paths that have left its snapshot | The fit's dataset, if the cluster has it |
| A run's `request_id` becomes its id, so another run's id returns that run as a retransmission | 409 |
| The error for an unknown name suggests similar names, or lists all | A limited token gets its own error first |
| Administrators share idempotency keys, so one team's `2030-01-31` would block another's | A limited token has its own keys. Those of runs stay shared, since they contain the model's random id |
| A new dataset may have another dataset's shared location | A limited token creates no dataset |

Equal jobs needed no change, because their key has the dataset and the snapshot.

## The role `commit`

It may not accept a held result or change a model, since a scheduler that can loosen the limits makes them no check. The nightly script registers its model on
each call, so the role may repeat a registration that changes nothing. A default priority is lowered to the token's limit, and a stated one is refused:
otherwise a limit below 100 would refuse every `run` without options.

## Reloading

| Option | Problem |
|---|---|
| SIGHUP | Copying a file is then not enough, and a forgotten signal leaves a revoked token valid |
| inotify | It misses changes on network file systems, and needs care for replaced links |
| Reading the file twice a second | Chosen. A content must be equal in two reads, so that a partial copy is skipped |

In five trials a new token was accepted after 0.6 to 1.0 s. An invalid file keeps the earlier tokens, since rejecting all would stop the cluster for a typing error. That hides a failed
revocation, so it has an alert.

## Workers and models

Rejected workers are kept only in memory: each retries on every coordinator at least once a second, so a new leader has them too. Each cause has its own
limit, so requests without a token cannot displace a duplicate name.

The worker's health check is HTTP on a stated address. A command that reads a status file would need a write each second to a disk that may be the cause of the fault.

A model's metrics are computed from the store at each scrape: 8 to 16 ms for all metrics, with 50 models and 400 results. An acceptance did not update `recorded_at`, so an
accepted night would have had the age of its fit. It does now.

# The dashboard

An operator could not see whether last night's models were published, or which worker is slow. The page had to follow a
failover, keep its token out of URLs, and cost the leader under 2% of its time with 1,000 workers and 50 models.

## Following the leader

The coordinator that served the page may be the one that fails, so the page must reach the others. No coordinator knew their URLs.

| Option | Verdict |
|---|---|
| A standby redirects or forwards | It does not help once the page's own coordinator is down |
| Workers report their list of coordinators | A worker's token could then direct a client's token to any host |
| The page takes the list from the user's `cluster.json` | The content security policy would have to allow every host |
| A list `coordinators` in `coordinator.toml` | Chosen. The policy names exactly those origins. An earlier deployment must add one line |

Four routes allow any origin to read them. That is safe because a browser never adds a bearer token by itself. After 3 s
without an answer, the page polls each coordinator independently, so that a paused one delays no other. A policy has no
syntax for an IPv6 address or a host with an underscore, so for those it states only the scheme and the port.

## Reports

A report needs the token, so it cannot be a link. A `blob:` or `srcdoc` frame inherits the page's policy, which forbids the
report's inline styles. So the page requests the report, and posts it to a sandboxed frame with a policy of its own. That frame
comes from the present leader. The page itself requires Trusted Types, so an assignment to `innerHTML` raises an error.

## The cost

A refresh is one request, which reads only the leader's memory. It omits the nights if the store has not changed and no run is open.
During a night it takes 21 ms. In a profile, 48% of that were the jobs' slowest workers, 28% the nights and 23% the cluster's status.

A shared cache would serve many viewers faster, but could return an older job state than another client has seen, which the
guarantees exclude. It was not built. Instead the leader adds the CPU time of each response to a leaky bucket that drains at 1% of a
core, and tells the page when to return. The price is freshness: 20 pages refresh every 48 s during a night at that size.
The interval is at most a minute, so that a client that ignores it cannot stop the others.

The first measurements failed. They subtracted the leader's CPU share in 16 s without viewers from that in 16 s with them:

| Leader | One viewer, in points of a percent | 20 viewers |
|---|---|---|
| Idle, first run | +0.3, −1.9, 0.0 | −0.5, +0.4, +0.8 |
| Idle, second run | −0.6, +1.2, +0.5 | +1.4, +1.6, +2.9 |
| A night of 60 s tasks | +1.2, +1.8, +2.7 | +5.7, +2.9, +4.4 |
| A night of unanswered tasks | +3.6, −0.2, +3.9 | +0.4, −0.3, −1.2 |

On a busy machine, the leader's own share drifts by more than the quantity to measure. The third row is probably also an alias: its
cycle of measurements took about two periods of the tasks. The benchmark now compares 100 pairs of adjacent 0.2 s windows, of which a random one
has a request. Its standard error is 1.1 to 1.8 ms, and the [manual](../docs/dashboard.md#its-cost) has its figures. They agree
with those of back-to-back requests, which would also include deferred work: 5.2 to 6.2 ms when idle, and 15 to 22 ms with unanswered tasks.

## Coefficients over time

The leader decodes only the coefficients of each result, and keeps them as arrays in 96 MiB. With 50,000 coefficients, a result takes
32 ms to decode, and selecting from 30 nights takes 9 ms, or 0.3 s if the levels differ in every night. A new fit begins a new line
in the chart, because a coefficient of the same name may then have another reference level.

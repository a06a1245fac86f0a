# Full passes in idle time

## Problem

28 of the simulated year's 365 refits read all rows, and so did a model's first refit.

## Options

40 billion rows. "Product" is `benchmarks/nightly.py simulated_year`, and "NumPy" is
`experiments/third_order_sums.py year`, with `--renewal-share 0.5` for idle time.

| Design | Full passes in a refit | Passes in idle time | Source |
|---|---|---|---|
| No idle work | 28 | 0 | 0.3.0 |
| Renew the basis at half of a limit | 12 | 28 | Product |
| Renew it at a quarter | 12 | 40 | Product |
| **The same, and a basis for the last jump**, seeds 0 and 1 | **2, 3** | 93, 91 | Product |
| Third order | 5 | 0 | NumPy |
| Third order, renewed at half of the drift limit | 1 | 5 | NumPy |

We expected renewal alone to suffice. It cannot: each month the window drops its oldest month, and that
step alone has 3.5 to 4 times the permitted drift bound. A basis halfway would have 0.9 to 1.0 of it, with
no margin. But the step recurs almost exactly: from the estimate plus the previous step, the bound is 0.03
to 0.06 of its limit. So workers keep a second basis there. What remains are the first monthly step and
some quarterly restatements. A step as small as sampling noise is not expected to recur; that rule came
after the runs above, whose monthly steps exceed its threshold 30-fold.

Third order needs less idle CPU: 5 passes at 6.4 times the cost are 32 of ours. But it has 10 times the
disk space, makes each night's new rows and each unforeseen full pass 6.4 times as costly while the user
waits, and needs a new certificate and a further exchange (see stored-sums.md). It stays an experiment.

An idle pass over 20 million rows took 1.0 core-seconds, against 1.1 for a cold fit. Each basis took 1 to 2 MiB
there, and 25 MiB for 40,000 files. A worker keeps up to four used and four unused bases of a model.

## Adopting a basis

A refit first asks for the prepared basis. A worker that has not finished it declines without reading,
and the refit continues with the old one. So nights in quick succession cost one more cheap exchange.

## A first refit that read a third of the rows

On 100 machines, a first refit 15 s after its fit, and after faults, read 34% of the rows. That run was not repeated. The code had
three possible causes, of which the first two now have tests; their gains were not timed.

| Cause | Change |
|---|---|
| The request was sent once, to the ready workers. One that was paused, absent or restarted prepared nothing | The leader sends a dataset's latest request to every worker, also when one connects |
| The queue was in order of arrival: a fit's own rows waited for two passes of each of up to seven earlier fits | A refit's work comes first, then own rows from the latest fit backwards, then replicas |
| The idle time was shorter than a pass | None. Storing sums in the fit's last round would slow every fit, and most are never refitted |

## Miss: small data

At 20 million rows the year still has 13 full passes, each under a second. With few claims the 1% bound on
the standard errors decides: no predictor may move by more than 0.02. The sampling noise of replacing 2% of
the rows exceeds that at 50,000 to 100,000 claims, and noise cannot be prepared for. This also explains why
`nightly.py small_files` with 100,000 rows makes a full pass every night. The next step would be a bound on
the standard errors that does not assume the worst level of every factor in one row.

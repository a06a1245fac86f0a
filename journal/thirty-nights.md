# Thirty nights of real input

`tests/end_to_end/nights/test_thirty_nights.py` is the acceptance test of deliveries and runs. An independent tester (a model) wrote its
present form. It delivers freMTPL2freq through `fewround run` to four workers with two replicas, and three coordinators on etcd.
The models are a Poisson frequency with 53 coefficients, a logistic incidence, and a negative binomial of drivers under 40, all with the
default limits. The first delivery has 55% of the rows, and each night adds about 1.5%.

| Event | Nights |
|---|---|
| Late claims, restated in place; on night 24 in 32 files | 3, 14, 16, 24, 27 |
| The oldest file leaves | 8, 12, 17, 28 |
| A compaction of ten files; a full list | 11; 0, 11, 22 |
| The call precedes the copy, and exits with 75 | 6 |
| No call, and the next night overwrites that night's file | 13 |
| A worker is down, and misses the copies | 15 to 17 |
| A worker has the data and the state of night 2 | 21, 22 |
| The leader is killed while a model is unpublished | 24 |
| A file without its claims | 26 |
| A region loses its rows or its claims, or gets them back | 4, 8, 12, 18, 21 |

## Figures

| | |
|---|---|
| Published fits | 84: three for each of 28 nights |
| Largest drift from statsmodels | 0.00015 standard errors, in both runs |
| Calls repeated | One, the planned call of night 6. None for a fault of a node |
| Steps of a person | None. The bad night stays held for all three models, and the producer's next delivery restates its file |
| `verify --recompute` of night 1, after all of its files have left and a vacuum with `--keep 1` | Passes for all three models |
| Time on four cores | 110 s; 343 s beside six other clusters |

The product passed on the first run, and the scenario was not changed afterwards.

## What an earlier form missed

It killed the leader 0.2 s after starting the client, which could be before the first request. Now the test waits for a job of the run,
and asserts that a model is unpublished at the kill. Its old disk kept the current state directory, it retained no file, and a person
reverted the bad night. The test of twelve nights through the nightly script is merged into this one, with its levels that leave and return.

The batches are random samples, so the test does not show how the limits treat a real trend or season.

# The one-machine measurements of 0.3.0

## Problem

The figures taken during development came from a machine at load averages of 20 to 160. There, one-core
workers seemed slower than in 0.2.0: loaded exchanges took 0.20 s against 0.14, and cold ones 0.49
against 0.32.

## Method

A fresh 32-core AMD EPYC virtual machine (CPU family 25). Each benchmark had 8 cores, and up to three
others ran on the remaining cores, so they shared memory bandwidth and perhaps physical cores.

A first series gave nothing: `main_job.py` computed a dense fit for each of its 16 timed fits and
exceeded a timeout of 65 s before it printed. It now prints first, and its clusters share four dense fits.

## Commit deae033 against 792cb2c, alternately

Each cell has the three runs' medians, in seconds or fits per hour.

| Case | 0.2.0 | deae033 |
|---|---|---|
| `main_job.py --repeats 2`: cold, Python | 0.409, 0.397, 0.399 | 0.414, 0.408, 0.406 |
| Cold, command | 0.445, 0.398, 0.430 | 0.529, 0.554, 0.494; worst fit 0.617 |
| Loaded, Python | 0.213, 0.214, 0.220 | 0.188, 0.184, 0.188 |
| Loaded, command | 0.250, 0.249, 0.252 | 0.296, 0.270, 0.278; worst fit 0.356 |
| First commit | 0.059, 0.052, 0.057 | 0.861, 0.791, 0.784 |
| `busy_cluster.py --seconds 8`: first fit | 1.569, 1.502, 1.259 | 1.255, 1.196, 1.353 |
| Main model alone | 0.780, 0.643, 0.700 | 0.537, 0.456, 0.411 |
| One client | 6,099; 6,907; 6,687 | 8,567; 9,325; 9,207 |
| 20 clients | 6,799; 6,698; 6,323 | 8,775; 9,517; 8,842 |
| CPU seconds per fit | 3.52, 3.47, 3.59 | 2.72, 2.48, 2.67 |
| High priority over alone, all nine fits | 0.78 to 1.27 | 1.02 to 1.43 |
| First fit after the burst over alone | 0.98, 1.39, 1.22 | 1.49, 1.30, 2.05 |
| `--size-skew 1 --seconds 1`: alone | 1.413, 1.378, 1.364 | 0.981, 1.021, 0.913 |
| One client | 3,614; 3,470; 3,420 | 4,649; 5,129; 4,797 |
| 20 clients | 3,668; 3,258; 3,765 | 4,717; 4,662; 4,768 |
| High priority over alone | 0.90 to 1.78 | 0.94 to 1.61 |
| First fit after the burst over alone | 0.90, 0.87, 0.94 | 0.89, 0.87, 0.99 |

A timeout ended the check of the answers in four of the six skewed runs: all of 0.2.0, and the first of
deae033. Every other answer was checked.

## What was learned

- Wrong guess: the workers had become slower. Cold exchanges are within 20 ms of 0.2.0, and loaded ones
  are faster, because the summary takes 12 ms in place of 31.
- The regression is the command's start: about 90 ms over `Client.fit`, against 35. `-X importtime`
  attributes most of it to `http.client`, with `email` and `ssl`, and to msgspec. The libraries replaced
  our own HTTP client and untyped results ([command-start-up.md](command-start-up.md)), and they stay.
  Even a start of 35 ms would give only 18 to 19.4 times glum's speed, cold, on this machine.
- After the even burst, all five following fits were slow, in both releases. After the skewed burst,
  none was. The two benchmarks ran at the same time and reached their phases at different times, so
  the other one's load is a likely cause. It was not separated.

## Commit 3c78980

docs/performance.md has this series' families, layouts, faults, components, robust errors and slower
peers. glum loaded in 0.93 s and fitted in 7.51 s (three runs), and one cold fit took 0.396 s in Python
and 0.474 s as a command: ratios of 21.1 and 17.7. With its own formula matrix and standard errors, glum
fitted the integer splines in 28.2 s; the page uses its faster `float32` time.

`commits.py --rows 2e7` took 2.54 s for the
first commit and 0.35 s (0.42) for a night, and a first commit of 8 million rows in 4,000 files took
2.9 s against 0.48 in 8 files. Timeouts ended glum's lasso, glum's float splines and the Gaussian case.
The monotonic spline's one run, 1.67 s, was beside H2O and Spark; an earlier series had 0.64.

## Commit 4cea724

`peers.py --repeats 1 --peers glum glum glum`, with only `commits.py` on one other core:

| Seconds | Runs |
|---|---|
| glum: load; fit | 0.937, 0.840, 0.803; 7.700, 6.768, 6.637 |
| Cold, Python | 0.377, 0.387, 0.385 |
| Cold, command | 0.430, 0.399, 0.474 |
| 50 million rows: first commit; nights | 5.653; 0.301, 0.283, 0.323 |

The medians give ratios of 19.8 and 17.7, and glum's best run 19.3 and 17.3. This series replaces the
21.1 above, which rested on one cold fit, so **the target of 20 is missed**. Half of a cold fit is
decoding, at 54 ns per row against 34 for reading, hashing and libzstd alone.

`penalties.py`, `splines.py` and `selection.py` then ran together, three times each, for the page's
table. Float splines and five folds miss their targets, and no attempt at either was made here.

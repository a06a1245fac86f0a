# The peers' settings

## Problem

A speed ratio means nothing if the peer runs badly. The design's table used default tolerances and
`float64`. Each peer should have the fastest settings whose answer is within 0.1 standard errors
(SE) of the pooled fit, the reference user's acceptance rule.

## Method

`benchmarks/peers.py --rows 5e6 --peers-only --peers NAME:SETTING=VALUE`, on 8 cores of an AMD EPYC
(Zen 5) virtual machine. Other work ran on the machine (load average 7 to 170), so the same setting
varied by up to 1.6 times between series. Figures are medians of one to three timed runs after an
untimed one; a range spans several series. Differences below that noise decide nothing.

| scikit-learn 1.9.1 (no standard errors) | Load, s | Fit, s | Iterations | Drift, SE |
|---|---|---|---|---|
| `newton-cholesky`, C order, `float64` | 1.0–1.3 | 12–16 | 4 | 0.002 |
| C order, `float32` | 0.9 | 7.6–11.6 | 4 | 0.003 |
| Fortran order, `float64` | 0.25–0.37 | 7.7–10.2 | 4 | 0.002 |
| **Fortran order, `float32`** | 0.24–0.29 | 2.5–4.1 | 4 | 0.002 |
| The same on one thread | 0.25 | 5.9 | 4 | 0.002 |
| The same with `tol=1e-3` | 0.26 | 3.8 | 3 | 0.38, rejected |
| CSR, `float32` | 0.58 | 16.0 | 4 | 0.003 |
| `lbfgs`, `float32` | 0.27 | 3.9 | 23 | 1.9, rejected |
| `lbfgs`, `float64`, `tol=1e-6` | 0.33 | 18.1 | 73 | 0.008 |

| glum 3.4.1 | Load, s | Fit, s | Iterations | Drift, SE |
|---|---|---|---|---|
| `irls-ls`, Fortran order, `float64`, with standard errors | 0.36 | 6.3 | 4 | 0.002 |
| The same with `hessian_approx=0.1` | 0.37 | 5.3 | 5 | 0.002 |
| Categorical matrices, `float64`, with standard errors | 0.23 | 7.8 | 4 | 0.002 |
| Fortran order, `float64`, no standard errors | 0.28 | 4.2 | 4 | 0.002 |
| `float32` (`std_errors` raises a TypeError, so none from here on) | 0.25 | 3.2 | 4 | 0.002 |
| **`float32`, `hessian_approx=0.1`** | 0.23–0.31 | 1.7–2.7 | 5 | 0.002 |
| `float32`, `irls-cd` | 0.25 | 2.2–2.3 | 4 | 0.06 |
| `float32`, `gradient_tol=1e-3` | 0.28 | 2.7 | 3 | 0.38, rejected |
| `float32`, C order | 0.96 | 5.3 | 4 | 0.02 |
| `float32`, categorical matrices | 0.23 | 11.8 | 4 | 0.01 |
| `lbfgs`, categorical matrices, `float64` | 0.18 | 4.3 | 10 | 1.3, rejected |

| H2O 3.46.0.12 | Load, s | Fit, s | Iterations | Drift, SE |
|---|---|---|---|---|
| IRLSM with p-values, parallel collector | 5.0 | 5.1 | 5 | 4·10⁻⁸ |
| **`beta_epsilon=1e-2`, `objective_epsilon=1e-5`** | 4.3–4.7 | 3.9–4.8 | 4 | 0.002 |
| G1 collector and no standardization, tried together | 6.5 | 6.5 | 5 | 4·10⁻⁸ |
| Coordinate descent | 3.3 | 3.3 | 4 | 0.51, rejected |

| Spark MLlib 4.3.0 | Load, s | Fit, s | Iterations | Drift, SE |
|---|---|---|---|---|
| Cached, `tol=1e-6` | 14.6 | 8.3 | 8 | 3·10⁻¹¹ |
| Cached without compression, `tol=1e-2` | 9.2 | 6.1 | 7 | 10⁻⁵ |
| **The same with `tol=0.1`** | 9.7 | 7.7 | 6 | 0.025 |
| Not cached, `tol=0.1` | 0.5 | 36.5 | 6 | 0.025 |

## What was learned

- Tuning matters: glum at 1.7 s is 340 ns per row, against 780 in the design's table. Reading
  dictionaries directly and filling the matrix in threads cut its load from 260 to 46 ns per row.
- Wrong guess: glum's categorical matrices would win. Eleven factors make 66 separate cross
  products, each a pass over the rows, and the dense product is faster.
- Three Newton steps are not enough on this data (0.38 SE), so tolerances cannot be loosened further.
- glibc is told to keep freed memory, because first-touch page faults are costly on this machine.
  With it, a fit of scikit-learn or glum spends under 0.15 s in the kernel. Its gain alone could
  not be separated from the noise.
- H2O hangs on Java 17 when started with `-cp`: it needs the `Add-Opens` entries that `-jar` reads.

At 5 million rows the settings in bold were the fastest, and fewround was 10.3 times faster than glum
cold (0.204 s against 2.11 s) and 11.9 times loaded (0.158 s against 1.88 s). At this size about half
of fewround's time was outside its passes over the rows.

## At 20 million rows

Those settings did not carry over. With them, the script reported ratios of 44 cold and 68 loaded,
only because `float32` broke the fastest peers' stopping rules. So the peers were tuned again, and
glum may now stop after a fixed number of iterations that is known to suffice.

| Peer and settings | Fit, s | Iterations | Drift, SE |
|---|---|---|---|
| scikit-learn, `tol=1e-4` | 9.4 | 3 | 0.60, rejected |
| **scikit-learn, `tol=1e-5`** | 12.0 | 4 | 0.002 |
| glum `float32`, `hessian_approx=0.1` | 19.0 | 13 | 0.06 |
| The same, stopped after 4; after 5 | 5.4; 7.2 | | 0.36; 0.32, both rejected |
| glum `float32`, `irls-cd` | 9.8 | 4 | 0.14, rejected |
| **glum `float32`, exact Hessians, stopped after 4** | 9.6 | 4 | 0.002 |
| glum `float64`, `hessian_approx=0.1` | 10.2 | 5 | 0.008 |
| The same, stopped after 4 | 8.5 | 4 | 0.36, rejected |
| glum `float64`, `hessian_approx=0.03`, stopped after 4 | 10.3 | 4 | 0.006 |

## Choice

The settings in bold at 20 million rows are the defaults; H2O and Spark keep theirs. The default run
adds glum in `float64`, without and with standard errors. The ratio is always against the fastest
accepted peer.

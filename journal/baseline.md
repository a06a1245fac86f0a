# The main job against the baseline

The baseline is commit `87ee2044c162151cd35d26ed771b2d478e5c5bcf`: the first
commit that did the whole job. Against it, commit `8d45501` is 2.4 times as fast cold and 2.0 times
as fast loaded, by the medians.

## Method

Each commit had its own checkout, virtual environment and data directory.

```sh
make install
.venv/bin/python -m compileall -q src
.venv/bin/python -c "from fewround.worker.requests import compile_kernels; compile_kernels()"
.venv/bin/python benchmarks/main_job.py --repeats 1 --directory DATA_DIRECTORY
```

The last command ran three times for each commit, alternately, the baseline first, without a warm-up
run. A run starts a new cluster of 8 workers on 20,000,000 rows, and times one cold fit and three
loaded fits through the CLI. The page cache is warm.

The machine was an otherwise idle virtual machine on a shared host: AMD EPYC, 32 virtual cores,
126 GiB. The benchmark pins all its processes to 8 of the cores.

## Both commits do the same work

- The 24 Parquet files have the same paths and the same SHA-256 digests in all six runs.
- The timed command, the formulas and the limits of the check are the same. The changes to
  `main_job.py` and to its helpers for timing are refactorings.
- Only the later commit compiles its bytecode in `make install` and in the benchmark. The explicit
  `compileall` removes that difference.
- The answer check, which is not timed, uses longer chunks in the later commit. The duration of the
  whole script is therefore no measure of the product.

## Results

Seconds, in the order of execution:

| Run | Commit | Cold | Loaded |
| --- | --- | --- | --- |
| 1 | baseline | 2.003 | 0.643, 0.608, 0.598 |
| 1 | `8d45501` | 0.583 | 0.329, 0.302, 0.271 |
| 2 | baseline | 1.267 | 0.562, 0.598, 0.594 |
| 2 | `8d45501` | 0.510 | 0.303, 0.293, 0.302 |
| 3 | baseline | 1.201 | 0.597, 0.650, 0.595 |
| 3 | `8d45501` | 0.535 | 0.278, 0.266, 0.298 |

| Figure | Baseline | `8d45501` | Ratio |
| --- | --- | --- | --- |
| Cold, median of 3 | 1.267 | 0.535 | 2.4 |
| Cold, worst | 2.003 | 0.583 | 3.4 |
| Loaded, median of 9 | 0.598 | 0.298 | 2.0 |
| Loaded, worst | 0.650 | 0.329 | 2.0 |

The ranges of the two commits do not overlap. Run 1 also generated the data, and has the slowest cold
fit of both commits. The ratio of 3.4 depends on that one fit; runs 2 and 3 give 2.5 and 2.2.

Most of the cold gain is in the `levels` exchange, whose median fell from 0.676 s to 0.218 s. In a
loaded fit, the two rounds together fell from about 0.35 s to about 0.13 s.

## Answers

All 24 timed fits were compared with a pooled fit of all rows, and passed: the coefficients must be
within 0.01 standard errors, and the standard errors within 1%. The largest drift was 3.0e-10
standard errors for the baseline and 5.6e-05 for `8d45501`.

## An earlier measurement

On a busy shared machine the baseline took 1.23 to 1.28 s cold and 0.31 to 0.40 s loaded. That run's
answer check timed out, and no other commit alternated with it, so no ratio uses it. Its loaded times
are well below the 0.598 s above, and the cause is not known. Compare only figures from one
alternating series.

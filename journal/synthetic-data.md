# Generating the same bytes on every machine, quickly

## Problem

At full size, 800 one-core machines each write 100 million rows: their own 50 million and their
replicas. A block's identity is the hash of its bytes, so two machines with different CPUs must
write the same file. The budget was about a minute and 3 GB.

## Options

- **NumPy's distributions and `exp`.** Not used: `exp` and `log` are dispatched by instruction set
  and can differ in the last bit. Among 40 billion rows, one flipped claim count makes two
  replicas differ, and the commit is refused.
- **A Numba kernel.** Not built: each machine would compile it first, and most of the time is in
  the Parquet writer anyway.
- **NumPy with exactly rounded operations only** (chosen). Levels come from a table indexed by 16
  random bits, `exp` and `log` from series, and claim counts from inversion on the few rows that
  can have a claim. A test compares the files with NumPy's and Arrow's SIMD paths turned off. It
  has not been run across two CPU models.

## Measurements

One core of a busy AMD EPYC virtual machine.

| Step | Result |
|---|---|
| Generating, with pyarrow's `dictionary_encode` for the labels | 200 ns per row |
| With first occurrences from `np.minimum.at`, and columns filled in place (changed together) | 135 ns per row under the profiler; 170–210 in plain runs, within the noise |
| pyarrow's writer, zstd, default dictionaries | 380 ns per row |
| `synth --rows 4e10 --workers 800 --replicas 2 --worker-index 17` | 78 s, 2.23 GB, peak memory 570 MB after 40 s |

That misses the minute by 30%. The writer is the limit: it tries a dictionary for each continuous
column before it falls back to plain encoding. Turning that off would be faster, but the files
would no longer be what pyarrow writes by default, and they would flatter the cold fit.

## Threads were wrong for small inputs, twice

Short NumPy calls release and retake the GIL, and threads then spend their time in the kernel.

| Case | Before | After |
|---|---|---|
| Files of 100 rows, two replicas | Threads on 32 cores: 14 ms per file | Processes on 8 cores: 1.8 ms per file |
| The pooled check of 5 million rows, 8 threads | Chunks of 8,192 rows: 20.5 s | Chunks of 65,536 rows: 2.7 s |

Threads remain below 500 files, because each process needs about a second to start.

## Policy-months

Gains that were measured on independent rows did not hold on a policy's months. Both new layouts draw one
set of features for each *spell* of equal covariates, from the same distribution, so the true coefficients stay.
With 10 million rows on a worker:

| Layout | Rows per policy | Rows per distinct covariates | Parquet bytes per row |
|---|---|---|---|
| `policy-months` | 12.6 | 9.5 | 4.8 |
| `monthly` | 8.5, since the 24 months cut lives short | 7.0 over the 24 files; 1 in each | 24.7 |

A month's file must be generated alone, on any machine. Drawing the whole cohort's rows for each month would
cost 24 times as much, so only its events and spells are drawn again. A window of 12 months was rejected: most
policies would be cut, and only about 5 rows would share their covariates.

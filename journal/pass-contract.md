# The contract of a pass

## Problem

Each of 14 requests had its own loop over a task's rows, returned a dictionary of unnamed arrays
(`sums["exact"][2]`) whose shapes it declared a second time, and kept state in a dictionary that all
requests shared. A request that needed results by block returned a false data error so that the
worker would repeat it without merging small files. Nothing outside a request could stop between
blocks, store a block's result, or give one batch to two requests. The nightly refit and shared
passes need all three.

## Options

Only the last was built; the others were rejected on paper.

| Option | Outcome |
|---|---|
| A pure function from a block to a result | The simplest, but the kernel allocates and expands its tables for every call. `benchmarks.kernel` had shown the price of a fixed cost per batch: 51 ns per row for batches of 1,000 rows against 10.7 |
| The runner passes an iterator that the pass consumes | The smallest change. One batch cannot feed two passes without threads |
| The runner pushes batches into an accumulator, and chooses its scope | Chosen. A scope of one block gives storable results, and a scope of a whole task pays the fixed cost once |

A result is a dataclass, and a field's type says how it merges. The request's `create_result` is
both the accumulator's start and the template from which the coordinator checks and unpacks replies,
so shapes are stated once. On the wire a result is one array of sums, one list of maxima and the
label sets. The coordinator and any relay can therefore merge replies without knowing their pass.

## Samples

The seed of a sample was the task's row count, so equal tasks drew the same row positions. With
`month = row % 12` every worker then over-represented the same months. The seed is now a hash of the
block's identity and the batch's first row. A score round that has lost its sample draws it again
while it reads the rows, which replaced a second code path with an exact Hessian.

## Size

The change added 1,236 lines to `src/` and removed 1,015: named fields take more lines than indices.

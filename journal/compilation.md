# Compiling once per machine

## Problem

- With an empty cache a worker was silent for about 30 s, and every worker that started in that time
  compiled everything too.
- A cache file of zero bytes, which a power loss can leave, ended the worker at every start.
- Three families of decorators had different rules. The decoders' cache checked only the file that
  defines a function, so a fix in a callee did not take effect after an upgrade.

## The cache

| Option | Outcome |
|---|---|
| Numba's cache under a file lock, with no override | Rejected from reading Numba 0.68's source; not built. A lock fixes only the numbering of files, and only for code that is compiled under it. A truncated index still raises in `load_overload`, a full disk raises in `save_overload` (a `cfunc` is then lost), and damaged object code has no checksum. One lock would also forbid compiling in parallel |
| Our own cache object: one file per specialization, with a checksum, replaced atomically | Chosen. It needs no lock to be correct. It uses `_cache`, `_reduce` and `_rebuild`, so Numba and llvmlite have upper bounds |

The file lock remains for one purpose: workers that start together compile once. A waiter gives up
after 120 s, because the holder may be paused.

The digest covers the modules that import `jit`, Numba or llvmlite, and two that are listed. A digest
of the whole package would recompile after any edit. A test fails if a compiled function uses a name
from a module outside the digest. The cache's path does not depend on the installation's, so
checkouts with the same compiled sources share 2 MiB of code.

## Time

Seconds from the start of Python until all code is loaded, with an empty cache. The machine had 32
cores and a load average of 35 to 60. Old and new ran at the same time.

| Cores | 0.2.0 | Now |
|---|---|---|
| 32 | 30.0 | 11.1, 12.1, 12.9 |
| 2 | 29.3 | 14.3 |
| 1 | 28.4 | 23.4 |

Eight processes that started together were all ready after 10.4 s, at a load average of about 25.

- Up to six processes compile independent steps into the cache. This gives most of the gain. The
  longest step, about 7 s, and a child's imports, 1 s, are the limit.
- Functions that only compiled code calls lost their Python and C wrappers, and the decoder's gather
  loops (15 specializations) were merged with those of `columns`. Together: 26.6 to 22.0 s of
  processor time. They were not timed separately.
- **One core is not halved.** Of 22.7 s, LLVM's optimization takes 6.7, lowering 4.4, code generation
  4.2 and type inference 2.2. Only less compiled code would help much.
- Disabling the garbage collector saved 2.4 of 26.3 s but raised the peak by 96 MiB. Not kept.

## Speed of the compiled code

Runs in turn varied by 30% under that load. Old and new were therefore pinned to one core at the
same time, and decoding was compared by thread time. The kernels are equal within 9% either way over
three cores. `decode_chunk_values` became 10% slower with the new options, cause not found. Checking
the largest index in a loop of its own recovered it: 0.467 s before, 0.528, then 0.477. A whole
Snappy decode under the profiler remains 1 to 2% slower.

Gzip went back to Arrow, which removes a codec from our decoder. It costs 241 ns per row in place of
179 (best times on one core; 394 in place of 297 with row groups of 5,000 rows).

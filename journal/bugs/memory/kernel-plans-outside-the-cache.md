# The plans of the fused kernel were limited by their number

- **Found by:** an independent tester (a model).
- **Showed:** Each of four fits with `C(month)` on 131 million policy-months kept a further 888 MiB, up to 4,013 MiB.
- **Cause:** A plan has a table of history nodes by class, of up to 640 MiB. Each part kept four plans outside the cache. The entry lists of other families, and the sums by node of a
  delivery's check, had no limit either.
- **Fix:** Each such table is reserved in the core's [account](../../worker-memory.md) before it is allocated, and a kept plan takes its bytes from the column cache. Without room, the
  plain kernel sums the part, or the check reads the files.
- **Cost:** Plans beyond 64 MiB are dropped when a core's last job ends. A model whose plans exceed the free cache builds the excess again in each pass.
- **Test:** `tests/memory/test_kernel_plans.py`.

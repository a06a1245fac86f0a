# Interactions of splines exhausted a worker's memory

- **Found by:** An independent tester (a model), on stress and access. Scripts: `interaction_exhausts_worker_memory`,
  `interaction_design_exhausts_memory`.
- **Showed:** 900 products of 400,000 rows took over 1.5 GiB, and long arguments over 1 GiB for 300 rows.
- **Cause:** A whole batch was encoded at once. Each product repeats its operands' expressions.
- **Fix:** A design with over 32 computed variables is encoded in slices of at most 64 MiB. The keys of shared samples
  include the slice's size. A new stated limit bounds a design's operators and constants; sending each expression once
  would change the format of saved designs.
- **Cost:** Such designs use no merged rows and no stored sample; not timed.
- **Sample:** Slices alone left the worker above 1.5 GiB, since events and tails tripled the pilot's sample. It is now a third as
  large. That fit then took 8 rounds and 125 s on one core, against 4 rounds and 68 s with the whole sample.
- **Budgets:** The worker still grew by 507 MiB on 200,000 rows, against the documented 200 for a core. The shared cache had a
  second copy of the sample, and slices were retained until they overflowed their budget. Without both, it grew by 342. With
  slices of 32 MiB and a tenth of the usual sample, it grew by 233, and took 5 rounds and 35 s instead of 7 and 51.
- **Left by that:** The script's worker, with 400,000 rows and a cache of 64 MiB, grows by 372 MiB instead of 737. With 1,937
  parameters a worker grows by 605 MiB: each matrix has 29 MiB, and matrices had no budget.
- **Tried:** A pilot without local fits. In one run of that test's model, the summary's exchange still grew the worker by
  359 MiB, against 365.
- **Budget of the matrices:** In that fit, the child grew by up to 513 MiB and its parent by 507, so a running core is counted
  as 32 matrices beyond 64 MiB. If the memory beside the cache and the cores' allowances does not hold that for all cores, they
  take turns, and their replies are added as they arrive. With 4 GiB for each core, none waits. One core always runs.
  Lowering the number of cores at the start would have slowed every narrow model.
- **Test:** `tests/worker/test_memory_limits.py`.

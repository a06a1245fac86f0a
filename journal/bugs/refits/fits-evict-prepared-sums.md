# Seven fits evicted the sums of a model that had no refit yet

- **Found by.** An independent tester (a model), on the core: `exploratory_fits_evict_prepared_sums`.
- **Symptom.** The first refit read all rows, on a nearly empty disk. Its answer was right.
- **Cause.** A worker kept 16 directories of models without a refit, and a fit prepares up to three.
- **Fix.** It keeps 64, within the same quarter of the disk. `docs/refit.md` states the remaining limit of about 20 fits.
  There is a limit because the creation of a directory measures all others.
- **Cost.** Up to four times the space for unused sums. With 800 files in each directory, one eviction took 0.18 s for 64
  directories and 0.06 s for 16 (one run each, on a shared machine).
- **Test.** `test_prepared_results_of_twenty_fits_are_kept` in `blocks/caches/test_block_results.py`

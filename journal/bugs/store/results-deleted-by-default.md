# Published and held results were deleted by default

- **Found by:** an independent tester (a model): `k2_published_result_is_deleted_by_default`, `k53_later_held_results_expire`, `nightly_script_resets_history_length`.
- **Showed:** 2 of 103 published results were gone, and so were held ones after the first. `model create --replace` reset a stated `--keep`.
- **Cause:** A history without `keep_count` was bounded by 100 results and 48 MiB, to fit in etcd's default quota of 2 GiB.
- **Fix:** Only a stated `--keep` deletes, and never a held result after the latest published one. A replacement without `--keep` leaves it. `init` writes a quota of 16 GiB.
- **Cost:** The store grows: see [the measurement](../../keeping-all-results.md).
- **Test:** `test_model_keeps_all_results_by_default` and `test_replacement_without_keep_count_leaves_it` in `tests/end_to_end/nights/test_runs.py`; `tests/coordinator/models/test_decisions.py`.

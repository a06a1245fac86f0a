# Open finds in the last fixes

Independent testers (models) of the fixes found these. The README's known issues describe each. Those marked as regressions refuse
correct input; their fixes stay because the old bug was worse.

| Script | Cause | State |
|---|---|---|
| `converted_value_misses_declared_text_label` | `check_label_kind` passes if any label has the kind | A wrong answer. No fix was tried |
| `upgraded_pandas_partition_stays_in_utc` | `may_lack_zone` omits partitions | A wrong answer. No fix was tried |
| `legacy_piece_remedy_stays_refused` | Probably the column cache keeps `is_legacy_piece` | A regression. No fix was tried |
| `early_spark_time_refused_despite_where` | `depends_on_session_zone` tests the whole column | A regression. No fix was tried |
| `same_claims_refused_if_large_integer_is_factor_and_number` | Only the number is hashed as float32 | A regression. No fix was tried |
| `timely_nights_refused_after_other_model_runs_before_delivery`, `first_night_refused_after_other_model_corrects_with_remove` | Night names add comparisons in `night_names.py` | Regressions. Only the first has its own test |
| `repair_follows_rename_onto_own_local_path`, `repair_copies_renamed_piece_to_own_local_path`, `missing_list_omits_rotated_file` | `_is_own_path` infers a rename from former locations | The last is a regression. A fix that never lists the path of another block of the worker is unfinished |

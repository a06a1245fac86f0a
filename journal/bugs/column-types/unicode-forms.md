# The two Unicode forms of a label were two values

- **Found by:** an independent tester (a model), on input files and public reports: `input/unicode_forms_split_a_level`,
  `input/unicode_form_merges_fixed_levels`, `input/unicode_form_gets_fallback_price`,
  `input/unicode_form_changes_text_comparison`, `public/unicode_form_of_key_doubles_rows`,
  `public/unicode_forms_split_clusters`, `public/unicode_forms_leak_into_holdout`.
- **Symptom:** `Zürich` with a separate accent was another level, cluster and key, had another hash, and got the price
  of the fallback.
- **Cause:** Only `==`, `in`, `group` and `lookup` normalized text.
- **Fix:** Columns are composed (NFC) where they get their type, and so are constants and hashed text. An earlier fit
  keeps its levels as saved, and labels are matched to them. Its `legacy_columns` stay as stored where a hash, an order
  or two equivalent levels depend on that.
- **Tried:** Matching saved levels only in binding and encoding made a refit refuse its stored level totals. Stored sums
  now match them too (`tests/programs/refit/test_stored_sums.py`).
- **Cost:** One check of each batch's dictionary; not measured. The first commit hashes all rows again.
- **Test:** `tests/model/test_text_labels.py`, and `tests/compatibility/test_legacy_columns.py` on fits that 0.4.0
  wrote.

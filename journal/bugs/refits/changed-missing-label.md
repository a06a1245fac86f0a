# A changed `missing` label hid a rate change

- **Found by:** an independent tester (a model), on refits: `updated_missing_label_hides_rate_change`.
- **Showed:** A root mean square change of 12.9% was reported as 2.3%, and the night was published.
- **Cause:** Two designs counted as equal if their factors had the same expressions and levels. The previous coefficients were then applied to the new encoding.
- **Fix:** The comparison covers every field of a factor but its fallback, which has its own test, and the cells of every term. A new field therefore counts by default.
- **Cost:** A comparison whose factors differ in a field without an effect, such as a reference, reads the rows in the slower pass.
- **Test:** `test_case_that_once_disagreed[missing label]`.

# The query gave a fallback's price to a partly composed label

- **Found by:** an earlier review by a model; it was a documented limit.
- **Showed:** A label with one composed and one decomposed accent was unknown to the query, and known to `predict`.
- **Cause:** The two databases have no common function that composes accents, so the query lists two forms of each label.
- **Fix:** An unlisted text with both forms of the labels' accents gives `NULL`.
- **Cost:** Two patterns for each unlisted row, if a label has several accents. Marks in a non-canonical order, and partly composed Hangul, are not detected.
- **Test:** `tests/results/export/test_sql_column_types.py`.

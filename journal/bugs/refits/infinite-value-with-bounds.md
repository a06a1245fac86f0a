# `mean_bounds` refused a refit for an infinite value that the model accepts

- **Found by:** an independent tester (a model), as a lead.
- **Showed:** A model that reads the column through `clip()` could be fitted, but its refit was refused as `invalid_value`.
- **Cause:** The pass of the means validated the raw column.
- **Fix:** It limits each value to a magnitude of 10¹⁴⁰, so the file breaks the bounds, and is named.
- **Cost:** Two operations for each new row of a bounded column.
- **Test:** `test_infinite_value_that_the_model_accepts_breaks_the_bounds`.

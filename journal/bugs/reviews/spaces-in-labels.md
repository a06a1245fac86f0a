# Labels that differ in spaces looked equal

- **Found by:** an independent tester (a model), in a browser.
- **Showed:** An empty label was a blank cell, and `a`, ` a` and `a ` were three equal cells.
- **Cause:** HTML collapses spaces.
- **Fix:** The templates quote a label that is empty or padded, and keep the spaces within any label.
- **Cost:** None.
- **Test:** `test_labels_that_differ_only_in_spaces_look_different` in `tests/results/test_page.py`.

# The page advised accepting a night that had been corrected

- **Found by:** an independent tester (a model), in a browser.
- **Showed:** A held night kept its advice to accept or revert it after its correction was published. That acceptance put the faulty result into the history.
- **Cause:** Only a revert hid the advice.
- **Fix:** A later night that was published afterwards shows that the hold has ended, so the page names that night instead. A held backfill keeps its advice, because the later night was published before it.
- **Cost:** None. `model accept` still publishes such a result, because the command states that intent.
- **Test:** `test_corrected_night_has_no_advice_to_accept_it` in `tests/coordinator/dashboard/test_ended_holds.py`.

# The deviance at an estimated shape depended on the start

- **Found by:** An independent tester (a model), on fits, as a lead.
- **Showed:** Deviances of about 7,000 were up to 1.0 from that of the maximum, where the guarantee allows 0.09.
- **Cause:** The shape stopped within 0.01 standard errors. The likelihood is flat there, but the deviance is not.
- **Fix:** The iteration goes on to a relative step of 5e-6, for up to eight alternations.
- **Cost:** Often one more round; not timed.
- **Test:** `tests/programs/newton/test_rounding.py`.

# A model that outlasted the opening of a hold did not measure each delivery

- **Found by:** an independent tester (a model).
- **Showed:** One run covered two deliveries. A fast model held the first. A slow model, for which the first hid the second's rate change of 6.9%, was published. If it finished first, it was held.
- **Cause:** A job read the holds at its start to decide whether to measure each delivery, and again at its end for its document. The run repeats only a fit whose document lacks a hold.
- **Fix:** The document omits a hold that opened on one of the job's several new deliveries while it ran. The run then repeats the fit, as it does for one that finishes first.
- **Cost:** One further refit in such a run.
- **Test:** `test_model_that_outlasts_the_opening_of_a_hold_measures_each_delivery`.

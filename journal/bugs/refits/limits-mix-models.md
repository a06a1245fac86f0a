# Limits mixed the families and links of two fits

- **Found by:** an independent tester (a model), on refits and caches.
- **Shown:** `delivery_noise_mixes_families`: tripled amounts passed. `rms_limit_mixes_links`: equal predictions changed
  by 102%.
- **Cause:** The noise had the previous variance function and the new dispersion. The change subtracted a logarithm from
  a mean.
- **Fix:** The new fit gives the variance function, the dispersion and the scale of the change. A negative previous mean
  under a new log link makes the change null, which breaks its limit. Terms are not listed across links.
- **Rejected:** Both from the previous fit: its dispersion belongs to its own weights and response, and the delivery is
  scored with the new ones.
- **Cost:** None expected; not measured.
- **Tests:** `test_delivery_noise_is_that_of_the_new_family`,
  `test_equal_predictions_under_another_link_have_no_change`.

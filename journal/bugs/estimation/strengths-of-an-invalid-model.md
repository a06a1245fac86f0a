# An overshoot removed all shrinkage

- **Found by:** A developer, who compared a wide logit model with its dense form.
- **Showed:** The dense form, with rare events, large level effects and a smooth term, was refused after 200 rounds. The wide form took 14.
- **Cause:** A step of the pilot saturated some levels. The quadratic model there predicted a decrease of 10⁵ times the deviance, so the search took log strengths to −30, from which no round recovered.
- **Fix:** If a step predicts over 100 times the deviance as its decrease, its search is repeated with each log strength within 2 of the last. The fit takes 10 rounds.
- **Cost:** One more search in such a round. The rounds and degrees of freedom of 48 similar models without a smooth term are unchanged.
- **Test:** `test_overshoot_of_the_pilot_does_not_remove_all_shrinkage`.

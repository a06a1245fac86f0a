# A pure premium refused valid claim rates

- **Found by** an independent tester (a model), on results: `pure_premium_refuses_valid_counts`.
- **Symptom:** A rounded rate, or a rate with a severity model of the paid claims, was refused.
- **Cause:** The rate times its weights had to equal the severity model's count within 0.1%.
- **Fix:** A response is also a rate if its product with the weights rounds to the severity model's count, or is an
  integer although one of the two is not (`claim_rate_is_refused`). The tolerance grows with the weights. The weights
  of a mean cost may exceed the frequency's count where that is at its maximum, which may be a cap.
- **Cost:** not measured.
- **Test:** `tests/programs/review/test_pure_premium.py`.

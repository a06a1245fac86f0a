# A pure premium refused valid claim rates

- **Found by** an independent tester (a model), on results: `pure_premium_refuses_valid_counts`.
- **Symptom:** A rounded rate, or a rate with a severity model of the paid claims, was refused.
- **Cause:** The rate times its weights had to equal the severity model's count within 0.1%.
- **Fix:** A fractional response is also a rate if its weights turn it into whole claims. A capped count with a mean
  cost weighted by the full count is still refused, since larger weights need not be a count.
- **Cost:** not measured.
- **Test:** `tests/programs/test_pure_premium.py`.

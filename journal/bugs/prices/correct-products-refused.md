# The rules of roles refused correct products

- **Found by:** An independent tester (a model), who tried to break the rules of exposures and claim counts. 0.6.0 accepted both cases.
- **Showed:** A severity capped at the sum insured, and a renewal probability with an offset, could not be multiplied by a frequency.
- **Cause:** Every column of a response counted as an outcome, and every link as proportional to its offset.
- **Fix:** An input reads an outcome only if it has all columns of one summand of the response. Only the log link is proportional.
- **Cost:** A severity term that reads one of two columns, such as `claims` beside the frequency `minimum(claims, cap)`, is not recognized.
- **Test:** `test_rating_column_in_a_response_is_no_outcome`, `test_offset_of_a_probability_is_no_exposure`.

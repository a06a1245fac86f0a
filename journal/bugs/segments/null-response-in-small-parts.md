# A mostly null response was not zero in a part that the fused kernel did not sum

- **Found by:** a review (by a model) of the places where a fast path repeats the plain one.
- **Showed:** With a response such as a paid amount, which is null outside the rows that a boolean column selects, a small segment with a factor of months gave wrong sums.
- **Cause:** The sparse rows were added as differences from a zero response. The fused kernel used a zero, but `expand_part` used the null's placeholder.
- **Fix:** `expand_part` gets the design without its response in that case.
- **Cost:** None.
- **Test:** `test_null_response_is_zero_in_a_part_that_the_plain_kernel_sums`.

# A cycle with several gaps began after the longest

- **Found by:** an earlier review by a model; it was a documented limit.
- **Showed:** `period(month, cycle=12)` read the months 1 and 8 as August to January, and priced March as the latest period.
- **Cause:** January to August and August to January have the same labels, and the longest gap chose between them.
- **Fix:** Labels with several gaps have no order, unless three or more are in equal steps. The refusal of a new label names the statement `first=`.
  The days that only some months have are no gap. Requiring a gap of over half the cycle was rejected: it only moves the threshold, to the months 1 and 9.
- **Cost:** A new fit of such labels, as of business days without a year, needs `first` before it prices a later period or orders a monotonic term. A saved fit and its refits keep their order.
- **Test:** `test_month_in_one_of_several_gaps_is_no_later_period`, `test_stated_beginning_holds_until_the_window_moves_on`.

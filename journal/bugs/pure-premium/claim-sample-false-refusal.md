# The claim sample refused training rows

- **Found by:** an independent tester (a model), on the fixes to results. Scripts: `claim_sample_refuses_training_rows`.
- **Showed:** Rows of both frames were refused as a leak.
- **Cause:** One surplus claim set the share of a frequency model of factors to 0, and an edited column changed its hashes.
- **Fix:** The surplus, less the rows that the frequency fit excluded, lowers the share in proportion. There is no leak if
  both fits have equally many claims and the severity has all evaluated ones, or if the evaluated frame has the row count and most
  column digests of the frequency frame.
- **Cost:** Those cases only get the warning. Part of an edited frame is still refused if the fits have different claim totals.
- **Test:** `programs/test_pure_premium_frames.py`.
- **Later find:** `next_year_counts_as_edited_frame`. The same policies with other claims skipped the check. A frame now counts as edited
  only if the columns of the response, or of its numerator, are unchanged.
- **Later:** [Digests](leak-without-evidence.md) replaced the sample, which also missed `frequency_filter_hides_leak`.

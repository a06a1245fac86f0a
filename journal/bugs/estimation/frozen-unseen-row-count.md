# A frozen refit did not count the rows of unknown labels

- **Found by:** an independent tester (a model); it was a known issue.
- **Showed:** 137 rows whose postcodes had lost a leading zero were scored at the average level, and nothing said so.
- **Cause:** Only the defaults of a user's tables were counted, and frozen effects are a lookup in the offset.
- **Fix:** The same exchange counts the rows that take the default of each frozen term. They are saved as `wide.frozen.unseen_labels`, with the words that `predict` prints.
  A first version derived those words in the summary, which broke `fewround fit`: the client's summary may not import the model's code.
- **Cost:** One more exchange in a frozen refit. With stored sums it reads only the new files.
- **Test:** `test_frozen_refit_reports_the_row_count_at_the_average_level`.

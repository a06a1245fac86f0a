# Two wide factors chose the lower of two maxima

- **Found by:** an independent tester (a model); it was a known issue.
- **Showed:** A model of 600 rows was 3.2 standard errors from its dense form.
- **Cause:** Maxima were compared at the other factor's present effects, which favours the present maximum. It put the higher one 1.5 behind in the criterion, where it leads by 0.9.
- **Fix:** Each distinct maximum within 10 is compared after an exact solution for the other factor's effects, with the completion's determinant of both.
- **Cost:** Only a fit with several maxima pays: 236 exchanges instead of 157 for that model, with the rounds at the new maximum. That determinant is approximate, so two maxima of nearly equal height can still be confused.
- **Test:** `test_two_factors_choose_the_higher_of_two_close_maxima`.

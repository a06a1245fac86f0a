# A wide fit reports strengths that are no stationary point

- **Found by:** An independent tester (a model). The lower limit was found while its fix was tested.
- **Showed:** A strength was ten times REML's, and still fell by 30% in each round. With a million claims, another stayed at the search's lower limit, 13 times REML's.
- **Cause:** The stop limit doubled in each search after the eighth. A loose bound on the rows' change kept the steps short. Nothing checked the gradient at the result.
- **Fix:** The limit is fixed, and a reversal shortens the steps instead. The model's validity is also judged by the root mean square change. The lower limit is 1e-12 instead of 1e-8 of the information, and a result that is not stationary is refused.
- **Cost:** From about 100 million claims, uncentred slopes by a parent are refused, where they had a wrong strength.
- **Test:** `test_uncentred_slopes_have_one_result`, `test_strength_far_below_the_information_of_its_levels_is_estimated`.

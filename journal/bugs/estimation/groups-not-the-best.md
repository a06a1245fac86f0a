# The groups of a fused term were not always the best

- **Found by:** A developer, against all choices of 4 groups among 11 levels.
- **Showed:** The search missed the best in 3.5% of 200 problems, with 87% of its gain at worst.
- **Cause:** It exchanged one boundary at a time.
- **Fix:** Branch and bound follows, from that choice. All 200 now have the best, and so had 20 problems of 6 groups among 30 levels.
- **What remains:** With other terms in the model this is the selection of a best subset, whose work can be exponential, so the search ends after about 16,000 nodes. Of 20 problems with 8 groups among 60 levels, 4 missed the best, with 99.7% of its gain at worst. One is an `xfail` test.
- **Cost:** At most about 0.3 s of the coordinator for each such term.
- **Test:** `test_selected_differences_are_the_best`.

# `levels` and `fallback` applied after the limit on levels

- **Found by:** An independent tester (a model). Script: `fallback_cannot_reduce_many_labels`.
- **Showed:** A model of 101 levels was refused because its column had 3,000 labels. So were a refit, an evaluation and the
  term tests of a saved fit, once the column passed 2,000.
- **Cause:** Workers list every label, and the limit bounds that list.
- **Options:** A higher limit only moves the refusal, and puts a record for each label into the result. Grouping the labels in
  the expression would change the keys of stored statistics, and lose the records of small factors.
- **Fix:** With a fallback, a task stops listing at the limit. The possible levels are then the listed or saved ones, or else
  those with a claim, which one more exchange finds. One record with the level `null` has the totals of all others.
- **Cost:** A file with over 2,000 labels has no stored sums, so its refits read all rows.
- **Test:** `tests/programs/binding/test_many_labels.py`.

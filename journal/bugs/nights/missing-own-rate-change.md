# A delivery without its own rate change counted as harmless

- **Found by:** the review of the rules of holds, and a lead of an independent tester (a model).
- **Showed:** With `alpha`, constraints, wide factors, several removals or a changed `where`, a held night or a mistaken update hid a faulty night, and a correct night stayed held after a revert. The figure of a delivery with a new month was too low.
- **Cause:** The step had its own solver, for smooth dense penalties only. It used the previous design, which scores a new month as the latest one. A missing figure was read as 0.
- **Fix:** The step [uses the fit's solver and the present levels](../../delivery-rates.md#every-model), and reads removed files where it must. A figure that is still missing holds its delivery.
- **Cost:** Behind a hold, a correct delivery needs an acceptance if its removed files are deleted, and so are those of a faulty removal.
- **Test:** `tests/programs/refit/test_delivery_rates.py`, and `tests/end_to_end/nights/test_undecided_deliveries.py`.

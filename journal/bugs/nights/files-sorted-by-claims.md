# A producer that sorted its files by their claims needed two acceptances

- **Found by:** an independent tester (a model): `k55_files_sorted_by_claims_are_held`.
- **Showed:** The rows with and without claims were in separate files. Both files broke the ratio of parts, until two accepted nights had made that usual.
- **Cause:** The limit knew only each file's total. By that, a claim-free file beside a file with twice the claims may also be an export that has attached claims to the wrong rows.
- **Fix:** The rows tell them apart: only a division by claims leaves a file in which *every* row has one. If a part deviates and a file has no claim, one more exchange counts each file's rows with and without a claim.
  If there are both kinds of file, and over 15 claim-free rows were expected in one that has none, those files are judged together, as one part. Scoring the first fit's files was rejected, since one claim-free file among them would excuse later ones.
  A second tester had such a producer held after a backlog, since the group of its largest files had only the claim-free one. A part of a delivery now omits those files.
- **Cost:** That exchange, over the new files, on each night of such a producer. The loss of one of its many files with claims shows only in their joint ratio, as it did after the acceptances.
- **Test:** `tests/programs/refit/test_delivery_parts.py`, with four faults that must not pass as such a division, and `tests/end_to_end/nights/test_undecided_deliveries.py`.

# A day without claims was published among rewritten files

- **Found by:** an independent tester (a model), on clients: `deleted_row_hides_claim_free_day`.
- **Showed:** A night added a day with 0 of 600 expected claims, and deleted one row of each earlier file. It was published.
- **Cause:** Every file was then new, and a run of parts with under 1/256 of the expected total was not judged.
- **Fix:** Such a *small part*, and each of the 512 files with a total, is judged if its relative noise is below 20%. Its factor is divided by 3,
  since one branch may differ from the rest, and it has its own usual value.
- **Rejected:** Omitting the blocks that are views of committed files: a compaction in the same night dilutes the day just as much.
  A share of `part_ratio`: if each night's newest day has hardly any reported claim, that would become usual, and hide a bad month.
- **Cost:** If every night has such a day, with under 22% of its claims, two nights need an acceptance.
- **Later:** With over 512 new files, one bad file had a total of its own only by chance. That is [fixed](unlisted-files.md).
- **Test:** `test_small_day_without_claims_among_rewritten_files`.

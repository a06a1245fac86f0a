# A copy of held rows ended their hold

- **Found by:** the review of the rules of holds, by a model.
- **Showed:** One commit copied the held rows among 12,000 others with `allow_repeats`, the next removed the held files, and the night was published.
- **Cause:** Only the commit that removed a held block passed its hold on.
- **Fix:** A snapshot saves its `allow_repeats`, and the blocks that those globs match inherit every hold whose blocks are present. The statement decides, and not the comparison of rows, which is a sample.
- **Cost:** One stored field. A producer that always states `allow_repeats` needs an acceptance after the revert of a night that others have followed. With `--row-identity none`, a copy needs no statement and is not followed.
- **Test:** `tests/end_to_end/nights/test_undecided_deliveries.py`.

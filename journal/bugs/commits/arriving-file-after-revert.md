# After a revert, an arriving file caused a final refusal

- **Found by:** an independent tester (a model): `arriving_files_after_revert_refuse_night`.
- **Showed:** A delivery with the right row count added a file in a restored file's directory. While that file was arriving, the commit was refused at once with `invalid_change` and exit code 3, and the remedy offered to remove correct files.
- **Cause:** A matching row count confirms that restored files are kept, but it was compared with a candidate that excluded the missing blocks.
- **Fix:** While blocks are missing and a count is stated, the check of kept blocks gives no obstacle. The commit waits and is refused with `missing_blocks`, and the count is compared once the blocks have arrived.
- **Cost:** A delivery with both a wrong count and a missing file gets `invalid_change` only after the file has arrived.
- **Test:** `tests/datasets/scenarios/deliveries.txt`.

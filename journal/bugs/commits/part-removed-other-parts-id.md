# A part stated the id of another part's new file

- **Found by:** an independent tester (a model): `part_removes_other_parts_id`.
- **Showed:** A correct night was refused as `invalid_change`.
- **Cause:** The part had closed before the other one reserved its file.
- **Fix:** A delivery with parts may remove an id that the parent lacks, if it also adds it.
- **Cost:** None.
- **Test:** `tests/datasets/scenarios/deliveries.txt`.

# A writer retained the files of another part or of a later night

- **Found by:** an independent tester (a model): `part_retains_other_parts_file`, `retried_writer_retains_later_night`.
- **Showed:** The next full list had 10,000 of 20,000 rows, or rolled a month back by one night.
- **Cause:** Every present file counted as an earlier one, except those in the saved plans of the same name.
- **Fix:** A part records each file that it adds in place, and takes it back if another part was faster. A writer follows
  `previous` to the later deliveries that have finished: their files stay, and its own files that they replace are retained at
  once. All writers of a directory close under one lock, and list it again if another has finished meanwhile. The rule "remove
  only what an earlier delivery added" was not used: `_deliveries/NAME` may be deleted and other programs write files too, so a
  glob would leave files on the disk that it removes from the snapshot.
- **Cost:** A writer reads one header line of each delivery in `_deliveries/`. A retry after a later night that removed the same
  paths by id is refused.
- **Test:** `tests/producer/test_writer.py`.

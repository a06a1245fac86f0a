# Pieces of 0.4.0 had other times than their block

- **Found by:** an independent tester (a model), on histories: `upgraded_pieces_lose_their_zone`.
- **Symptom:** With zoned INT96, the months of a fit depended on whether the whole copy or its pieces answered.
- **Cause:** `block split` of 0.4.0 wrote the instants without a zone, and a declared zone read them as local times.
- **Fix:** A piece's label has a version. A model in a local zone refuses times without a zone from an earlier piece.
- **Cost:** It also refuses earlier pieces of local times, which have the same bytes. Their timestamps use the slower
  decoder; not measured.
- **Open:** Earlier pieces also lack Spark's calendar, and the zone for a dataset that has not recorded it. Only the
  original file has those, so it must be split again.
- **Test:** `test_piece_of_an_earlier_release_is_not_read_in_a_local_zone` in `tests/end_to_end/columns/test_spark_timestamps.py`.

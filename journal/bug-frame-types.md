# A frame's column got the type of its first row or chunk

- **Found by:** an independent tester (a model), on clients: `frame_takes_utc_offset_of_first_row`,
  `frame_reads_number_among_dates_as_1970`, `arrow_table_takes_order_of_first_chunk`,
  `extract_turns_partition_slope_into_factor`.
- **Symptom:** A time was read in the first row's offset, a number among dates as 1970, and an order from one chunk.
- **Cause:** Arrow infers a type from the first object, and only the first dictionary was read.
- **Fix:** Times of several kinds become ISO 8601 text, and other objects among them are refused. Chunks merge their
  orders as files do, and an Arrow table's pandas metadata counts.
- **Tried:** No reading suits the last script. `pd.read_parquet` of `year=2020/` returns the same frame as
  `astype("category")` of an int32 column, which must be a factor. A bare term of that type is therefore refused,
  until `C(year)` or `.astype(int)` states which is meant.
- **Cost:** One Python loop over a column of time objects; not measured.
- **Test:** `tests/notebook/test_frame_types.py`.

# A frame's column got the type of its first row or chunk

- **Found by:** an independent tester (a model), on clients: `frame_takes_utc_offset_of_first_row`,
  `frame_reads_number_among_dates_as_1970`, `arrow_table_takes_order_of_first_chunk`,
  `extract_turns_partition_slope_into_factor`.
- **Symptom:** A time was read in the first row's offset, a number among dates as 1970, and an order from one chunk.
- **Cause:** Arrow infers a type from the first object, and only the first dictionary was read.
- **Fix:** Times of several kinds become ISO 8601 text, and other objects among them are refused. Chunks merge their
  orders as files do, and an Arrow table's pandas metadata counts.
- **Tried:** The last script stays open. `pd.read_parquet` of `year=2020/` returns the same frame as
  `astype("category")` of an int32 column, which must be a factor. The manual now names a reader that keeps the types.
  Refusing a bare term of that type was tried and undone: it also refused `frame.date.dt.month.astype("category")`.
  The two frames are identical (`test_pandas_extract_equals_a_deliberate_categorical`), so no fix exists.
  `fit` logs a warning with both remedies for a bare term of that type.
- **Cost:** One Python loop over a column of time objects; not measured.
- **Test:** `tests/notebook/test_frame_types.py`.

"""Reading of the CSV and Parquet files that users pass to `partition` and `predict`."""

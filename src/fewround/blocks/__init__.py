"""Parquet files on a worker: inventory, decoding and the column cache."""

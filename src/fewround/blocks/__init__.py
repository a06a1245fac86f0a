"""Parquet files on a worker: their identity, decoding, the column cache and splitting."""

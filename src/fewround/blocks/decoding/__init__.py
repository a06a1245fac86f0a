"""Decoding of row ranges of Parquet files into columns."""

"""The types and categories that a Parquet footer records, and Arrow's reader does not apply."""

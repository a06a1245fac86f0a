"""The compiled decoder of common Parquet pages."""

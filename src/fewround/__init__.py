"""Pooled generalized linear model fits over Parquet files that stay on their workers."""

__version__ = "0.1.0"

"""Predictions, rating tables, comparisons and reports from a saved result."""

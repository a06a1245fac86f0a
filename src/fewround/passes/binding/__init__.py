"""Passes that bind a formula to the rows."""

"""Copies of a worker's rows on which a round is faster. See journal/row-layouts.md."""

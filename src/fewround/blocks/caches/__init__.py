"""A worker's data that can be computed again, in memory and on disk."""

"""Scans of a data directory, which find the blocks that a worker holds."""

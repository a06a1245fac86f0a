"""A commit: its uploads, its exchanges with workers, and its transaction."""

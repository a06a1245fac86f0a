"""The read-only dashboard: its assets, and the documents that they read."""

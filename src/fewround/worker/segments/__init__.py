"""The life of a worker's packed segments. See journal/segment-lifecycle.md."""

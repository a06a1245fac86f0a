"""A worker's files: scanning, checksums, reading and caching."""

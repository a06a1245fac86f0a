"""Reads from S3 and from shared file systems, within the allowed locations of a worker."""

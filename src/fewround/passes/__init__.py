"""Everything that a worker computes."""

"""A worker's side of shared storage: listings of locations, and its share of their files."""

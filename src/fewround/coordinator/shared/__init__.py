"""The leader's side of shared storage: listings, placement and commits."""

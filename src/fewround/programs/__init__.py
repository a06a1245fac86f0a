"""Everything that the coordinator decides about a model."""

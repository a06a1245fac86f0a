"""What the workers' inventories show about a dataset between its commits."""

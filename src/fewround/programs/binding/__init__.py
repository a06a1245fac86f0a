"""A model's text bound to the pooled rows: columns, levels and bases."""

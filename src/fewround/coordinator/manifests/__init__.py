"""How a result's coverage is saved by difference, and expanded again."""

"""How a result's coverage is stored by difference, and expanded again."""

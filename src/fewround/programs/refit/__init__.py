"""A fit from the previous one: stored sums, changes and limits."""

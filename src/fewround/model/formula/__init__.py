"""A model's text: its syntax, its terms and its valid combinations."""

"""The response distributions and their links."""

"""The estimate from which the rounds start."""

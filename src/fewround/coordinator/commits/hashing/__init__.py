"""The hash samples of a commit: their exchanges, and the index of the committed ones."""

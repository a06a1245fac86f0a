"""The routes that clients use, and their middleware."""

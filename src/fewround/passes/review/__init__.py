"""Passes that evaluate a fit or describe a dataset."""

"""Evaluations of a fit, and tables of a dataset."""

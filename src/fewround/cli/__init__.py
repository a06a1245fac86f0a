"""The fewround command."""

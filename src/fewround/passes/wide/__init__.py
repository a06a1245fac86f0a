"""The passes of a model with wide factors."""

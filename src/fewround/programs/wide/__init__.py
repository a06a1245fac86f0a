"""The fit of a model with wide factors (docs/wide-factors.md)."""

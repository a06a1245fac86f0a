"""The fit of a model with wide factors (docs/wide-method.md)."""

"""The choice of a model: term tests, folds and penalty paths."""

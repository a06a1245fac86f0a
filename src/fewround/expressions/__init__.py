"""Row-wise expressions: their syntax and their evaluation."""

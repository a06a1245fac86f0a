"""The study of local correction order against round count. docs/study.md has its results."""

"""The life cycle of a job: submission, execution, resumption and result."""

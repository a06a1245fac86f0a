"""Newton's method: the driver, its steps and their certificate."""

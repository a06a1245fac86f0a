"""The HTML pages of a fit, a comparison and a refusal."""

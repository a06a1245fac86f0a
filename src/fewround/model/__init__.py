"""Formulas, expressions, designs and families. No I/O."""

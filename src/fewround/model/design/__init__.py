"""A formula bound to the rows, and the encoding of rows for it."""

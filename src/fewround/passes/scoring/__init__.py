"""The passes of scoring in place, which writes predictions to files."""

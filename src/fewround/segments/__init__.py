"""Packed, merged copies of source rows that serve every formula. See journal/packed-segments.md."""

"""Local clusters and deployment credentials."""

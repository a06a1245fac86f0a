"""Delta tables: their logs, schemas and deletion vectors."""

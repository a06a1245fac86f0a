"""Durable coordinator state on SQLite or etcd."""

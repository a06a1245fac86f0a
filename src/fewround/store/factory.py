"""Selection of the store that a coordinator's configuration names."""

from pathlib import Path

from fewround.configuration import CoordinatorConfiguration
from fewround.store.interface import Store
from fewround.store.sqlite import SqliteStore


def open_store(configuration: CoordinatorConfiguration) -> Store:
    """Return the store without connecting to it."""
    return SqliteStore(Path(configuration.state_directory))

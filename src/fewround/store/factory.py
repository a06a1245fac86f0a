"""Selection of the store that a coordinator's configuration names."""

from pathlib import Path

from fewround.configuration import CoordinatorConfiguration
from fewround.store.etcd import EtcdStore
from fewround.store.interface import Store
from fewround.store.sqlite import SqliteStore


def open_store(configuration: CoordinatorConfiguration) -> Store:
    """Return the store without connecting to it."""
    if not configuration.etcd_endpoints:
        return SqliteStore(Path(configuration.state_directory))
    tls_files = (
        configuration.ca_file,
        configuration.etcd_certificate_file or configuration.certificate_file,
        configuration.etcd_key_file or configuration.key_file,
    )
    return EtcdStore(configuration.etcd_endpoints, tls_files)

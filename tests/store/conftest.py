import pytest

from fewround.store.etcd import EtcdStore
from fewround.store.sqlite import SqliteStore
from tests.support.etcd import run_etcd


@pytest.fixture(scope="session")
def shared_etcd(tmp_path_factory):
    with run_etcd(tmp_path_factory.mktemp("etcd")) as cluster:
        yield cluster


@pytest.fixture
def empty_etcd(shared_etcd):
    shared_etcd.call_method("kv/deleterange", {"key": "AA==", "range_end": "AA=="})  # every key
    return shared_etcd


@pytest.fixture(params=["sqlite", "etcd"])
def create_store(request, tmp_path):
    """A function that returns another process's view of one store, which starts empty."""
    if request.param == "sqlite":
        return lambda: SqliteStore(tmp_path / "state")
    endpoints = request.getfixturevalue("empty_etcd").endpoints
    return lambda: EtcdStore(endpoints)

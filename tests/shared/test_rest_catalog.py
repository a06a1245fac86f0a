"""A REST catalog gives a table's metadata, and neither an endpoint nor a redirect."""

import json

import pytest
from pyiceberg.catalog import _ENV_CONFIG

from fewround.locations.objects import StorageError
from fewround.locations.storage import Storage
from fewround.protocol.shares import ListingQuery, unpack_sources
from fewround.shared.listings import Lister
from tests.support.object_store import StoreProxy
from tests.support.shared_clusters import create_rows

JSON_HEADERS = {"Content-Type": "application/json"}


@pytest.fixture
def servers(store, monkeypatch):
    """A catalog `rest`, and a server that no request may reach."""
    catalog, other = StoreProxy(store.port), StoreProxy(store.port)
    settings = {"rest": {"type": "rest", "uri": catalog.endpoint, "token": "secret-token"}}
    monkeypatch.setattr(_ENV_CONFIG, "config", {"catalog": settings})
    yield catalog, other
    assert not other.requests
    for server in (catalog, other):
        server.server.shutdown()


def list_table(catalog, directory, response):
    configuration = 200, JSON_HEADERS, b'{"defaults": {}, "overrides": {}}'
    catalog.fault = lambda _, path: configuration if "/v1/config" in path else response
    lister = Lister(Storage(["s3://lake"]), directory)
    return lister.list_location("claims", ListingQuery("", "rest:motor.claims"))


def test_vended_settings_are_ignored(servers, catalog, tmp_path):
    table = catalog.create_table("motor.claims", create_rows(0).schema)
    table.append(create_rows(0))
    body = {
        "metadata-location": table.metadata_location,
        "metadata": json.loads(table.metadata.model_dump_json()),
        "config": {"s3.endpoint": servers[1].endpoint, "py-io-impl": "builtins.int"},
    }
    listing = list_table(servers[0], tmp_path, (200, JSON_HEADERS, json.dumps(body).encode()))
    assert listing.table.version == table.current_snapshot().snapshot_id
    assert len(unpack_sources(listing.sources)) == 1


@pytest.mark.parametrize(("status", "cause"), [(307, "unavailable"), (403, "credentials")])
def test_a_failure_has_its_cause_and_no_token(servers, tmp_path, status, cause):
    body = {"error": {"message": "secret-token", "type": "Error", "code": status}}
    headers = JSON_HEADERS | {"Location": f"{servers[1].endpoint}/v1/tables"}
    with pytest.raises(StorageError) as error:
        list_table(servers[0], tmp_path, (status, headers, json.dumps(body).encode()))
    assert error.value.cause == cause and "secret" not in error.value.message

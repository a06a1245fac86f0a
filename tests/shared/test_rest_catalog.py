"""A REST catalog gives a table's metadata, and neither an endpoint nor a redirect."""

import json
import threading

import pytest
from pyiceberg.catalog import _ENV_CONFIG

from fewround.locations.objects import StorageError
from fewround.locations.storage import Storage
from fewround.protocol.shares import ListingQuery, unpack_sources
from fewround.shared import iceberg_io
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
        server.close()


def create_configuration(**overrides):
    return 200, JSON_HEADERS, json.dumps({"defaults": {}, "overrides": overrides}).encode()


def list_table(catalog, directory, response, configuration=None):
    configuration = configuration or create_configuration()
    catalog.fault = lambda _, path: configuration if "/v1/config" in path else response
    return list_location(directory)


def list_location(directory):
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


def test_the_configuration_request_follows_no_redirect(servers, tmp_path):
    redirect = 307, {"Location": f"{servers[1].endpoint}/v1/config"}, b""
    with pytest.raises(StorageError, match="TooManyRedirects"):
        list_table(servers[0], tmp_path, redirect, redirect)


def test_the_configuration_gives_a_prefix_and_no_endpoint_or_class(servers, tmp_path):
    auth = {"type": "custom", "impl": "builtins.absent"}
    for settings in ({"uri": servers[1].endpoint}, {"auth": auth}):
        configuration = create_configuration(prefix="warehouse-1", **settings)
        with pytest.raises(StorageError, match="has no table"):
            list_table(servers[0], tmp_path, (404, JSON_HEADERS, b"{}"), configuration)
        assert servers[0].requests[-1][1] == "/v1/warehouse-1/namespaces/motor/tables/claims"


def test_a_catalog_that_does_not_answer_times_out(servers, tmp_path, monkeypatch):
    monkeypatch.setattr(iceberg_io, "_CATALOG_TIMEOUT_SECONDS", 0.1)
    released = threading.Event()
    servers[0].fault = lambda *_: released.wait(20) and None
    with pytest.raises(StorageError, match="Timeout") as error:
        list_location(tmp_path)
    released.set()
    assert error.value.cause == "unavailable"


@pytest.fixture
def token_server(servers, store, monkeypatch):
    """The OAuth2 endpoint of the catalog `rest`."""
    server = StoreProxy(store.port)
    options = {"client_id": "id", "client_secret": "secret", "token_url": server.endpoint}
    auth = {"type": "oauth2", "oauth2": options}
    settings = {"rest": {"type": "rest", "uri": servers[0].endpoint, "auth": auth}}
    monkeypatch.setattr(_ENV_CONFIG, "config", {"catalog": settings})
    yield server
    server.close()


def test_an_oauth2_token_is_used_until_it_expires(token_server):
    manager = iceberg_io.GuardedOAuth2Manager("id", "secret", token_server.endpoint)
    headers = []
    for token, lifetime in [("first", 0), ("second", 3600), ("third", 3600)]:
        grant = json.dumps({"access_token": token, "expires_in": lifetime}).encode()
        token_server.fault = lambda *_, grant=grant: (200, JSON_HEADERS, grant)
        headers.append(manager.auth_header())
    assert headers == ["Bearer first", "Bearer second", "Bearer second"]


@pytest.mark.parametrize(("status", "cause"), [(307, "unavailable"), (401, "credentials")])
def test_a_request_for_a_token_follows_no_redirect(servers, token_server, tmp_path, status, cause):
    token_server.fault = lambda *_: (status, {"Location": servers[1].endpoint}, b"secret")
    with pytest.raises(StorageError) as error:
        list_location(tmp_path)
    assert error.value.cause == cause and "secret" not in error.value.message
    assert token_server.requests and not servers[0].requests


def test_a_request_for_a_token_times_out(token_server, tmp_path, monkeypatch):
    monkeypatch.setattr(iceberg_io, "_CATALOG_TIMEOUT_SECONDS", 0.1)
    released = threading.Event()
    token_server.fault = lambda *_: released.wait(20) and None
    with pytest.raises(StorageError, match="Timeout"):
        list_location(tmp_path)
    released.set()

"""One MinIO server and one cluster for each module. Each test has its own dataset and prefix."""

import os
import re

import pytest

from tests.support.object_store import run_object_store
from tests.support.shared_clusters import run_shared_cluster
from tests.support.table_writers import create_catalog


@pytest.fixture(scope="module")
def root(tmp_path_factory):
    return tmp_path_factory.mktemp("shared")


@pytest.fixture(scope="module")
def server(root):
    with run_object_store(root / "minio") as store:
        store.create_bucket("lake")
        store.create_bucket("versioned", has_versions=True)
        store.create_bucket("private")
        yield store


@pytest.fixture
def store(server):
    server.proxy.reset()
    yield server
    server.proxy.reset()


@pytest.fixture(scope="module")
def catalog(root, server):
    catalog, variables = create_catalog(root, "s3://lake/warehouse", server)
    os.environ |= variables  # `server` restores the environment
    return catalog


@pytest.fixture(scope="module")
def running_cluster(root, catalog):
    allowed_locations = ["s3://lake", "s3://versioned/", f"file://{root}/mount"]
    with run_shared_cluster(root, allowed_locations) as cluster:
        yield cluster


@pytest.fixture
def cluster(running_cluster, store):
    yield running_cluster
    store.proxy.reset()
    if not all(node.is_running() for node in running_cluster.local.list_nodes()):
        running_cluster.recover()


@pytest.fixture
def name(request, running_cluster):
    """A dataset's name. The dataset is deleted afterwards, so that its reads end."""
    name = (
        re.sub(r"\W+", "-", request.node.name.removeprefix("test_")).strip("-")[-100:].lstrip("_-")
    )
    yield name
    if name in running_cluster.client.list_datasets():
        running_cluster.run_command("dataset", "delete", name, exit_code=None)


@pytest.fixture(params=["s3", "file"])
def location(request, root, name):
    return f"s3://lake/{name}" if request.param == "s3" else f"file://{root}/mount/{name}"

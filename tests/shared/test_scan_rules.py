"""A worker's disk, a shared file system and S3 select the same files of the same directory."""

import pytest
from deltalake import Field, Schema, convert_to_deltalake

from fewround.blocks.scanning.scanner import scan_directory
from fewround.locations.objects import StorageError
from fewround.locations.storage import Storage
from fewround.protocol.shares import ListingQuery, unpack_sources
from fewround.protocol.sources import decode_source
from fewround.shared.listings import Lister
from tests.support.shared_clusters import create_rows, encode_parquet

CONTENT = encode_parquet(create_rows(0, 3))
LOG_FILE = f"_delta_log/{0:020}.json"
HADOOP_METADATA = ["metadata/a-m0.avro", "metadata/snap-1.avro", "metadata/v1.metadata.json"]


@pytest.fixture(params=["disk", "file", "s3"])
def kind(request):
    return request.param


@pytest.fixture
def uri(kind, tmp_path):
    return f"s3://lake{tmp_path}/rows" if kind == "s3" else f"file://{tmp_path}/rows"


def write_paths(store, uri, paths):
    """A path with a final slash is an empty directory."""
    for path in paths:
        if path.endswith("/") and uri.startswith("file://"):
            store.write_object(f"{uri}/{path}marker", b"")
            store.delete_object(f"{uri}/{path}marker")
        else:
            store.write_object(f"{uri}/{path}", b"" if path.endswith("/") else CONTENT)


def list_paths(kind, uri, tmp_path):
    """Return the selected and the temporary paths, or else the refusal's message."""
    if kind == "disk":
        inventory = scan_directory(tmp_path / uri.removeprefix(f"file://{tmp_path}/"))
        if inventory.problems:
            return inventory.problems[0].message
        return sorted(file.path for file in inventory.files), sorted(inventory.temporary_paths)
    lister = Lister(Storage(["s3://lake", f"file://{tmp_path}"]), tmp_path / "state")
    try:
        listing = lister.list_location("rows", ListingQuery(uri, ""))
    except StorageError as error:
        return error.message
    assert not listing.problems
    paths = (decode_source(key).path for key in unpack_sources(listing.sources))
    return sorted(paths), sorted(listing.temporary_paths)


@pytest.mark.parametrize(
    ("visible", "hidden", "temporary"),
    [
        (["__index=1/a", "_batch=1/a", "_batch=2/_run=1/a"], ["_batch=1/_a", ".batch=3/a"], []),
        (["month=2/a", "y/month=2/a"], ["_month=1/a", "y/_month=1/a", "_x=1.parquet"], []),
        (["a"], ["_SUCCESS", ".a.crc", "._a.parquet", "_retained/one/a", "empty/"], []),
        (["a"], [f"_quarantine/{LOG_FILE}", "_old/base_0000001/a", ".b/.hoodie/c"], []),
        (["a", "base_20300131/a", "metadata/a"], [], []),
        (["a"], ["_temporary/0/_temporary/"], ["_temporary"]),
        (
            ["a"],
            ["b/.staging/a", ".a.Xy12Zq", "_tmp.b=4/a"],
            [".a.Xy12Zq", "_tmp.b=4", "b/.staging"],
        ),
        (["_temp_band=1/a"], [], ["_temp_band=1"]),
    ],
)
def test_the_same_files_are_selected(store, kind, uri, tmp_path, visible, hidden, temporary):
    write_paths(store, uri, [*visible, *hidden])
    assert list_paths(kind, uri, tmp_path) == (visible, temporary)


@pytest.mark.parametrize(
    ("paths", "text"),
    [
        (["_delta_log/"], "Delta"),
        (["b/_delta_log/"], "a Delta table"),
        ([".hoodie/"], "a Hudi table"),
        (["b/_spark_metadata/0"], "a Spark streaming table"),
        (["delta_0000001_0000001_0000/a"], "a transactional Hive table"),
        (HADOOP_METADATA, "an Iceberg table"),
    ],
)
def test_a_table_is_not_read_as_plain_files(store, kind, uri, tmp_path, paths, text):
    write_paths(store, uri, ["a", *paths])
    assert text in list_paths(kind, uri, tmp_path)


@pytest.mark.parametrize("paths", [[LOG_FILE], ["_delta_log/"], [".hoodie/a"], HADOOP_METADATA])
def test_a_directory_of_a_table_is_refused(store, kind, uri, tmp_path, paths):
    write_paths(store, uri, ["data/month=1/a", *paths])
    assert "part of" in list_paths(kind, f"{uri}/data/month=1", tmp_path)


@pytest.mark.parametrize("kind", ["disk", "file"])
@pytest.mark.parametrize(
    ("link", "target"), [("rows", "data"), ("rows/b", "data"), ("rows/b", "data/a")]
)
def test_a_link_into_a_table_is_refused(store, kind, uri, tmp_path, link, target):
    write_paths(store, f"file://{tmp_path}/table", ["data/a", LOG_FILE])
    (tmp_path / link).parent.mkdir(exist_ok=True)
    (tmp_path / link).symlink_to(tmp_path / "table" / target)
    assert "part of a Delta table" in list_paths(kind, uri, tmp_path)


@pytest.mark.parametrize("kind", ["disk", "file"])
def test_only_a_visible_link_to_an_ancestor_is_refused(store, kind, uri, tmp_path):
    write_paths(store, uri, ["a"])
    (tmp_path / "rows/_loop").symlink_to(".")
    (tmp_path / "rows/_broken").symlink_to("_broken")
    assert list_paths(kind, uri, tmp_path) == (["a"], [])
    (tmp_path / "rows/loop").symlink_to(".")
    assert "symbolic link to a directory" in list_paths(kind, uri, tmp_path)


def test_a_single_file_is_no_location(store, kind, uri, tmp_path):
    write_paths(store, uri, ["a"])
    assert "a directory" in list_paths(kind, f"{uri}/a", tmp_path)


def test_a_parent_that_becomes_a_table_is_refused(store, tmp_path):
    directory = tmp_path / "claims"
    write_paths(store, directory.as_uri(), ["year=2030/part.parquet"])
    lister = Lister(Storage([tmp_path.as_uri()]), tmp_path / "state")
    query = ListingQuery(f"{directory.as_uri()}/year=2030", "")
    lister.list_location("rows", query)
    partitions = Schema([Field("year", "long")])
    convert_to_deltalake(directory, partition_by=partitions, partition_strategy="hive")
    with pytest.raises(StorageError, match="part of a Delta table"):
        lister.list_location("rows", query)

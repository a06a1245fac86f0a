"""One worker's reads of remote objects, without a leader."""

import threading

import numpy as np
import pyarrow as pa
import pytest
from deltalake import write_deltalake

from fewround.blocks.reading.reader import BlockReader, BlockUnavailableError
from fewround.locations import s3
from fewround.locations.objects import StorageError
from fewround.locations.storage import Storage
from fewround.protocol.shares import ListingQuery, ShareItem, unpack_sources
from fewround.protocol.sources import Source
from fewround.shared import loading
from fewround.shared.iceberg_io import GuardedFileIO, MetadataLoader
from fewround.shared.scanner import SharedScanner
from tests.support.blocks import expand_column
from tests.support.cluster import wait_until
from tests.support.object_store import ACCESS_KEY
from tests.support.shared_clusters import encode_parquet

ROW_COUNT = 120_000


def encode_numbers(offset):
    table = pa.table({"number": np.arange(ROW_COUNT) + offset})
    return encode_parquet(table, row_group_size=40_000, compression="none", use_dictionary=False)


def load_location(directory, uri, copy_bytes=None):
    """Return a scanner that holds the only file of `uri`, and that file."""
    scanner = SharedScanner(directory, directory, [uri], copy_bytes)
    keys = unpack_sources(scanner.lister.list_location("rows", ListingQuery(uri, "")).sources)
    scanner.get_share("rows").update_items(dict.fromkeys(keys, ShareItem(is_listed=True)), {})
    wait_until(scanner.list_files)
    return scanner, scanner.list_files()[0]


def iterate_values(scanner, file):
    for batch in BlockReader(scanner, 0).iterate_batches(
        "rows", file.block_id, 0, ROW_COUNT, ["number"]
    ):
        yield expand_column(batch.columns["number"])


@pytest.mark.parametrize("prefix", ["s3://lake", "s3://versioned", "file://"])
def test_an_overwrite_during_a_read_never_mixes_two_versions(store, tmp_path, prefix):
    uri = f"{prefix}{tmp_path}/location"
    store.write_object(f"{uri}/a.parquet", encode_numbers(0))
    scanner, file = load_location(tmp_path / "state", uri, copy_bytes=0)
    batches = iterate_values(scanner, file)
    values = next(batches)
    store.write_object(f"{uri}/a.parquet", encode_numbers(1))
    if prefix == "s3://versioned":
        assert values + [value for batch in batches for value in batch] == list(range(ROW_COUNT))
    else:
        with pytest.raises(BlockUnavailableError):
            list(batches)


def test_a_copy_that_is_damaged_before_it_is_hashed_is_read_again(store, tmp_path, monkeypatch):
    inspect_file, damaged_paths = loading.inspect_file, []

    def damage_first_copy(directory, name, *arguments):
        if not damaged_paths:
            damaged_paths.append(directory / name)
            damaged_paths[0].write_bytes(encode_numbers(1))
        return inspect_file(directory, name, *arguments)

    monkeypatch.setattr(loading, "inspect_file", damage_first_copy)
    store.write_object("s3://lake/damaged/a.parquet", encode_numbers(0))
    scanner, file = load_location(tmp_path, "s3://lake/damaged")
    assert next(iterate_values(scanner, file))[0] == 0 and not damaged_paths[0].exists()


def test_a_restarted_worker_gives_up_a_location_that_is_no_longer_allowed(store, tmp_path):
    store.write_object("s3://lake/revoked/a.parquet", encode_numbers(0))
    _, file = load_location(tmp_path, "s3://lake/revoked")
    wait_until((tmp_path / "shared/rows/record").exists)
    assert SharedScanner(tmp_path, tmp_path, ["s3://lake/revoked"]).list_files() == [file]
    assert SharedScanner(tmp_path, tmp_path, ["s3://lake/other"]).list_files() == []
    assert not list(tmp_path.rglob("*.parquet"))


def test_a_store_that_does_not_answer_times_out(store, monkeypatch):
    monkeypatch.setattr(s3, "_READ_TIMEOUT_SECONDS", 0.1)
    monkeypatch.setattr(s3, "_ATTEMPT_COUNT", 1)
    released = threading.Event()
    store.proxy.fault = lambda *_: released.wait() and None
    with pytest.raises(StorageError, match="timed out") as error:
        s3.S3Backend().get_info("s3://lake/a")
    released.set()
    assert error.value.cause == "unavailable"


def test_renewed_credentials_need_no_restart(store, tmp_path, monkeypatch):
    store.write_object("s3://lake/renewed", b"content")
    path, backend = tmp_path / "credentials", s3.S3Backend()
    monkeypatch.delenv("AWS_ACCESS_KEY_ID")
    monkeypatch.delenv("AWS_SECRET_ACCESS_KEY")
    monkeypatch.setenv("AWS_SHARED_CREDENTIALS_FILE", str(path))
    profile = f"[default]\naws_access_key_id = {ACCESS_KEY}\naws_secret_access_key = "
    path.write_text(f"{profile}outdated")
    with pytest.raises(StorageError, match="SignatureDoesNotMatch"):
        list(backend.list_objects("s3://lake", ""))
    path.write_text(profile + store.secret_key)
    assert backend.get_info("s3://lake/renewed").size == 7


@pytest.mark.parametrize("etag", ["", '"listed"'])
@pytest.mark.parametrize(
    "response",
    [
        (200, {"Content-Length": 100, "Connection": "close"}, b"PAR1"),
        (200, {}, b"<html>Maintenance</html>"),
        (404, {}, b"No backend"),
    ],
)
def test_a_gateways_response_shows_no_overwrite_or_deletion(store, tmp_path, response, etag):
    source = Source("s3://lake/gateway/a.parquet", 18, 5000, etag)
    loader = loading.SourceLoader(Storage(["s3://lake"]), tmp_path, lambda: None)
    store.proxy.fault = lambda *_: response
    with pytest.raises(StorageError) as error:
        loader.load_source(source, ShareItem(True, "" if etag else "committed"), {}, None)
    assert error.value.cause == "unavailable"


@pytest.mark.parametrize(
    "body",
    [
        b"<html>Maintenance</html>",
        b"<ListBucketResult><IsTruncated>true</IsTruncated></ListBucketResult>",
    ],
)
def test_an_incomplete_page_does_not_end_a_listing(store, body):
    store.proxy.fault = lambda *_: (200, {}, body)
    with pytest.raises(StorageError) as error:
        list(Storage(["s3://lake"]).list_objects("s3://lake/pages"))
    assert error.value.cause == "unavailable"


def truncate_responses(store, suffix, has_length):
    """Let each GET of an object with `suffix` end after a line, as through a faulty proxy."""

    def create_response(method, path):
        if method != "GET" or not path.endswith(suffix):
            return None
        response = store.client.get_object(Bucket="lake", Key=path.removeprefix("/lake/"))
        body = response["Body"].read().partition(b"\n")[0][:1000] + b"\n"
        length = len(body) if has_length else None
        headers = {"ETag": response["ETag"], "Content-Length": length, "Connection": "close"}
        return 200, headers, body

    store.proxy.fault = create_response


@pytest.mark.parametrize("has_length", [False, True])
def test_a_truncated_response_for_a_log_is_not_kept(store, tmp_path, has_length):
    uri = f"s3://lake/truncated-log-{has_length}"
    for _ in range(2):
        write_deltalake(
            uri, pa.table({"x": [1]}), mode="append", storage_options=store.delta_options
        )
    lister = SharedScanner(tmp_path, tmp_path, [uri]).lister
    truncate_responses(store, "1.json", has_length)
    with pytest.raises(StorageError) as error:
        lister.list_location("rows", ListingQuery(uri, ""))
    assert error.value.cause == "unavailable"
    store.proxy.reset()
    assert len(unpack_sources(lister.list_location("rows", ListingQuery(uri, "")).sources)) == 2


@pytest.mark.parametrize("has_length", [False, True])
def test_a_truncated_download_shows_no_overwrite(store, tmp_path, has_length):
    store.write_object(uri := "s3://lake/truncated/a.parquet", content := encode_numbers(0))
    loader = loading.SourceLoader(Storage(["s3://lake"]), tmp_path, lambda: None)
    truncate_responses(store, ".parquet", has_length)
    with pytest.raises(StorageError) as error:
        loader.load_source(Source(uri, 20, len(content)), ShareItem(True, "committed"), {}, None)
    assert error.value.cause == "unavailable"


def test_a_bare_status_400_has_the_credentials_read_again(store):
    backend, store.proxy.fault = s3.S3Backend(), lambda *_: (400, {}, b"")
    with pytest.raises(StorageError) as error:
        backend.get_info("s3://lake/a")
    assert error.value.cause == "credentials"


def test_a_worker_without_the_store_gives_up_all_files_without_a_copy(store, tmp_path):
    for index in range(3):
        store.write_object(f"s3://lake/unreachable/{index}.parquet", encode_numbers(index))
    scanner, file = load_location(tmp_path, "s3://lake/unreachable", copy_bytes=0)
    wait_until(lambda: len(scanner.list_files()) == 3)
    store.proxy.fault = lambda *_: (404, {}, b"No backend")
    with pytest.raises(BlockUnavailableError):
        list(iterate_values(scanner, file))
    wait_until(lambda: not scanner.list_files())
    store.proxy.reset()
    wait_until(lambda: len(scanner.list_files()) == 3)


@pytest.mark.parametrize(
    "read_file",
    [
        lambda storage, uri: loading.read_position_deletes(storage, uri, 1),
        lambda storage, uri: MetadataLoader(storage).load_file(uri),
        lambda storage, uri: GuardedFileIO(MetadataLoader(storage)._properties).new_input(uri),
    ],
    ids=["position_deletes", "metadata_file", "catalog_metadata_file"],
)
def test_a_truncated_response_without_a_listed_size_is_transient(store, read_file):
    content = encode_parquet(pa.table({"file_path": ["s3://lake/a.parquet"], "pos": [0]}))
    store.write_object(uri := "s3://lake/truncated/deletes.parquet", content)
    etag = store.client.head_object(Bucket="lake", Key="truncated/deletes.parquet")["ETag"]
    response = 200, {"ETag": etag}, content[: len(content) // 2]
    store.proxy.fault = lambda method, _: response if method == "GET" else None
    with pytest.raises(StorageError) as error:
        read_file(Storage(["s3://lake"]), uri)
    assert error.value.cause == "unavailable"

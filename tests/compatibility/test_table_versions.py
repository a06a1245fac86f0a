"""The table versions that format 4 saved for each worker become the dataset's tables."""

import msgspec
import pytest

from fewround.datasets.table_copies import TableCopies
from fewround.protocol.api import CommitRequest
from fewround.protocol.datasets import Inventory
from fewround.protocol.tables import TableLog
from fewround.store.table_migration import WorkerTableVersion, migrate_table_versions


def create_version(table_id, version, paths_digest, origin=1, **flags):
    """Return a record with all 16 fields of format 4. Each checksum is 10 times its digest."""
    checksum = 10 * paths_digest
    fields = [table_id, 1.0, version, [checksum], paths_digest, []]
    fields += [flags.get("is_partial", False), "current" in flags, flags.get("current", "")]
    fields += [None, [], [version, checksum], origin, [], [], None]
    return msgspec.msgpack.decode(msgspec.msgpack.encode(fields), type=WorkerTableVersion)


def assign_logs(state, **histories):
    """Each history is a table's id and the digest of each version."""
    inventories = {}
    for worker, (table_id, *digests) in histories.items():
        version, checksums = len(digests) - 1, tuple(10 * digest for digest in digests)
        log = TableLog(
            table_id=table_id,
            version=version,
            checksums=checksums,
            paths_digest=digests[-1],
            last_change=(version, checksums[-1]),
        )
        inventories[worker] = Inventory(is_table=True, table_log=log)
    copies = TableCopies(state, CommitRequest(), inventories)
    return {name: table.current for name, table in copies.tables.items()}, copies.unknown


def test_replicas_are_one_table_and_shards_of_one_id_take_their_workers_names():
    versions = {
        **dict.fromkeys("ab", create_version("own", 1, 2)),
        **dict.fromkeys("cd", create_version("shared", 1, 4, origin=40)),
        "e": create_version("shared", 1, 5, origin=50),
    }
    state = migrate_table_versions(versions, has_local_paths=False)
    workers = {name: table.workers for name, table in state.tables.items()}
    assert workers == {"own": ("a", "b"), "c": ("c", "d"), "e": ("e",)}
    histories = {
        "a": ("own", 1, 2, 3),
        "b": ("own", 1),
        "d": ("shared", 0, 4, 6),
        "e": ("shared", 0, 5),
    }
    assert assign_logs(state, **histories) == ({"own": ["a"], "c": ["d"], "e": ["e"]}, [])


@pytest.mark.parametrize("has_local_paths", [False, True])
def test_equal_paths_show_separately_converted_copies_unless_they_are_local(has_local_paths):
    versions = {"a": create_version("first", 0, 1), "b": create_version("second", 0, 1)}
    state = migrate_table_versions(versions, has_local_paths)
    expected = {"first": ["a"], "second": ["b"]} if has_local_paths else {"first": ["a"]}
    assert assign_logs(state, a=("first", 1, 2), b=("second", 1)) == (expected, [])


def test_replica_that_missed_a_rollback_needs_an_authoritative_copy():
    versions = {"a": create_version("id", 0, 1), "b": create_version("id", 1, 2, current="a")}
    state = migrate_table_versions(versions, has_local_paths=False)
    assert assign_logs(state, a=("id", 1), b=("id", 1, 2)) == ({"id": ["a"]}, ["b"])


def test_partial_version_needs_an_authoritative_copy():
    state = migrate_table_versions({"a": create_version("id", 1, 2, is_partial=True)}, False)
    assert assign_logs(state, a=("id", 1, 2)) == ({"id": []}, ["a"])

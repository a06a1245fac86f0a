"""Inventories as differences from the one that was last sent on the same connection.

A connection's first inventory has the groups of files whose digests differ from those that the
coordinator knows from an earlier connection, or from its checkpoint.
"""

from collections.abc import Sequence
from operator import lt

import numpy as np
from msgspec.structs import replace

from fewround.limits import MAXIMUM_MESSAGE_BYTES
from fewround.protocol.codec import encode_value
from fewround.protocol.datasets import FileEntry, FileGroup, Inventory
from fewround.protocol.file_table import FileTable, compare_files, find_changed_groups, hash_files
from fewround.protocol.messages import InventoryDelta, Scan, ScanReply
from fewround.protocol.schema import decode_schema


class InventoryDeltas:
    """One end of a connection. Every scan reply must pass through both ends, in order."""

    def __init__(self) -> None:
        # By dataset, the worker's last files. They outlast the connection, and may be outdated.
        self.known_files: dict[str, FileTable] = {}
        # By dataset, with the version.
        self._sent: dict[str, tuple[str, Sequence[FileEntry]]] = {}
        self._received: dict[str, tuple[str | None, FileTable]] = {}
        self._groups: dict[str, Sequence[FileGroup]] = {}  # by dataset, until its first inventory

    def pack_scan(self, scan: Scan) -> Scan:
        """Return `scan`, with `known_groups` if it is the connection's first for its dataset."""
        if scan.dataset in self._received or not (files := self.known_files.get(scan.dataset)):
            return scan
        self._received[scan.dataset] = None, files
        return replace(scan, known_groups=files.describe_groups())

    def pack_reply(self, reply: ScanReply, known_groups: Sequence[FileGroup] = ()) -> ScanReply:
        if known_groups:
            self._groups[reply.dataset] = known_groups
        if reply.inventory is None:
            if reply.stated_version and not _is_within_limit(reply):
                self._sent.pop(reply.dataset, None)
                self._groups.pop(reply.dataset, None)
            return reply
        files = reply.inventory.files
        previous, groups = self._sent.pop(reply.dataset, None), self._groups.pop(reply.dataset, ())
        if (previous or groups) and _is_in_path_order(files):
            hashes = np.fromiter(hash_files(files), np.uint64, len(files))
            if previous:
                removed, added = compare_files(previous[1], files)
                paths = tuple(file.path for file in removed)
                delta = InventoryDelta(previous[0], paths, int(hashes.sum()))
            else:
                changed = find_changed_groups(files, hashes, groups)
                added = [files[position] for group in changed.values() for position in group]
                delta = InventoryDelta(None, (), int(hashes.sum()), tuple(changed))
            inventory = replace(reply.inventory, files=tuple(added))
            reply = replace(reply, inventory=inventory, delta=delta)
        if _is_within_limit(reply):
            self._sent[reply.dataset] = reply.version, files
        return reply

    def unpack_reply(self, reply: ScanReply) -> ScanReply:
        """Return `reply` with all files, as a `FileTable`.

        Raise `ValueError` if its delta does not yield the worker's files, or a schema is invalid.
        The connection then closes, and the first inventory on the next one is whole.
        """
        if (inventory := reply.inventory) is None:
            return reply
        _check_schemas(inventory)
        self.known_files.pop(reply.dataset, None)  # after an error, they must not be a base again
        if delta := reply.delta:
            version, files = self._received.get(reply.dataset, ("", FileTable()))
            if version != delta.base_version:
                raise ValueError("a scan reply refers to an unknown inventory")
            paths, added = list(delta.removed_paths), inventory.files
            if delta.replaced_groups:
                removed, added = compare_files(
                    files.list_group_files(set(delta.replaced_groups)), added
                )
                paths += (file.path for file in removed)
            files = files.apply_changes(paths, added) if paths or added else files
            if files.digest != delta.digest:
                raise ValueError(f"the files of inventory {reply.version} differ from its digest")
        else:
            files = FileTable(inventory.files)
        self._received[reply.dataset] = reply.version, files
        self.known_files[reply.dataset] = files
        if not (delta or _is_in_path_order(inventory.files)):
            return reply
        return replace(reply, inventory=replace(inventory, files=files), delta=None)


def _check_schemas(inventory: Inventory) -> None:
    for content in filter(None, inventory.schemas):  # one that no file has any more is empty
        decode_schema(content)
    schema_count = len(inventory.schemas)
    if schema_count and any(file.schema_index >= schema_count for file in inventory.files):
        raise ValueError(f"a file's schema_index exceeds the inventory's {schema_count} schemas")


def _is_in_path_order(files: Sequence[FileEntry]) -> bool:
    """Tasks rely on the order of the files, so only these can become a `FileTable`."""
    paths = [file.path for file in files]
    return all(map(lt, paths, paths[1:]))


def _is_within_limit(reply: ScanReply) -> bool:
    """A larger reply is replaced by an inventory without files, which is no base for a delta."""
    return len(encode_value(reply)) < MAXIMUM_MESSAGE_BYTES

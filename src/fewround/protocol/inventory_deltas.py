"""Inventories as differences from the one that was last sent on the same connection."""

from collections.abc import Sequence
from operator import lt

from msgspec.structs import replace

from fewround.limits import MAXIMUM_MESSAGE_BYTES
from fewround.protocol.codec import encode_value
from fewround.protocol.datasets import FileEntry, Inventory
from fewround.protocol.file_table import FileTable, compare_files, compute_files_digest
from fewround.protocol.messages import InventoryDelta, ScanReply
from fewround.protocol.schema import decode_schema


class InventoryDeltas:
    """One end of a connection. Every scan reply must pass through both ends, in order."""

    def __init__(self) -> None:
        # By dataset, with the version.
        self._sent: dict[str, tuple[str, Sequence[FileEntry]]] = {}
        self._received: dict[str, tuple[str, FileTable]] = {}

    def pack_reply(self, reply: ScanReply) -> ScanReply:
        if reply.inventory is None:
            if reply.stated_version and not _is_within_limit(reply):
                self._sent.pop(reply.dataset, None)
            return reply
        files = reply.inventory.files
        if (previous := self._sent.pop(reply.dataset, None)) and _is_in_path_order(files):
            removed, added = compare_files(previous[1], files)
            paths = tuple(file.path for file in removed)
            delta = InventoryDelta(previous[0], paths, compute_files_digest(files))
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
        if delta := reply.delta:
            version, files = self._received.get(reply.dataset, (None, FileTable()))
            if version != delta.base_version:
                raise ValueError("a scan reply refers to an unknown inventory")
            files = files.apply_changes(delta.removed_paths, inventory.files)
            if files.digest != delta.digest:
                raise ValueError(f"the files of inventory {reply.version} differ from its digest")
        else:
            files = FileTable(inventory.files)
        self._received[reply.dataset] = reply.version, files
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

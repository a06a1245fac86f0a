"""Inventories as differences from the one that was last sent on the same connection."""

from operator import attrgetter

from msgspec.structs import replace

from fewround.limits import MAXIMUM_MESSAGE_BYTES
from fewround.protocol.codec import encode_value
from fewround.protocol.datasets import FileEntry
from fewround.protocol.messages import ScanReply
from fewround.protocol.packing import pack_items, select_items

_Files = tuple[FileEntry, ...]


class InventoryDeltas:
    """One end of a connection. Every scan reply must pass through both ends, in order."""

    def __init__(self) -> None:
        self._previous: dict[str, tuple[str, _Files]] = {}  # by dataset, with the version

    def pack_reply(self, reply: ScanReply) -> ScanReply:
        if reply.inventory is None:
            if reply.first_inventory and not _is_within_limit(reply):
                self._previous.pop(reply.dataset, None)
            return reply
        files = reply.inventory.files
        if previous := self._previous.pop(reply.dataset, None):
            bits, new_files = pack_items(files, previous[1])
            if _merge_files(previous[1], bits, new_files) == files:  # tasks rely on their order
                inventory = replace(reply.inventory, files=new_files)
                reply = replace(reply, inventory=inventory, unchanged_files=(previous[0], bits))
        if _is_within_limit(reply):
            self._previous[reply.dataset] = reply.version, files
        return reply

    def unpack_reply(self, reply: ScanReply) -> ScanReply:
        """Raise `ValueError` if `reply` refers to another inventory than the last."""
        if (inventory := reply.inventory) is None:
            return reply
        if reply.unchanged_files:
            base_version, bits = reply.unchanged_files
            version, files = self._previous.get(reply.dataset, (None, ()))
            if version != base_version:
                raise ValueError("a scan reply refers to an unknown inventory")
            inventory = replace(inventory, files=_merge_files(files, bits, inventory.files))
        self._previous[reply.dataset] = reply.version, inventory.files
        return replace(reply, inventory=inventory, unchanged_files=None)


def _is_within_limit(reply: ScanReply) -> bool:
    """A larger reply is replaced by an inventory without files, which is no base for a delta."""
    return len(encode_value(reply)) < MAXIMUM_MESSAGE_BYTES


def _merge_files(previous: _Files, bits: bytes, new_files: _Files) -> _Files:
    return tuple(sorted((*select_items(bits, previous), *new_files), key=attrgetter("path")))

"""The validation and the levels of each input of a snapshot, from earlier jobs.

A snapshot is immutable, so a formula whose inputs have all been validated needs no exchange.
"""

from collections import OrderedDict
from collections.abc import Iterable
from dataclasses import replace

from msgspec import structs

from fewround.expressions.nodes import list_columns
from fewround.model.column_types import ColumnKinds
from fewround.model.families import get_family
from fewround.model.selection import ColumnPlan
from fewround.passes.levels import LevelsRequest, LevelsResult
from fewround.passes.shared_cache import compute_key
from fewround.protocol.aggregate import Aggregate, pack_result, unpack_result
from fewround.protocol.datasets import Snapshot

_MAXIMUM_ENTRY_COUNT = 1024


class LevelsCache:
    """Each entry is the result of a request with the same roles, and with one probe or none."""

    def __init__(self) -> None:
        self._entries: OrderedDict[bytes, LevelsResult] = OrderedDict()

    def find_reply(self, snapshot: Snapshot, request: LevelsRequest) -> Aggregate | None:
        keys = _list_keys(snapshot, request)
        if not all(key in self._entries for key in keys):
            return None
        for key in keys:
            self._entries.move_to_end(key)
        entries = [self._entries[key] for key in keys]
        kinds = {name: found for entry in entries for name, found in entry.column_kinds.items()}
        probes = tuple(probe for entry in entries for probe in entry.probes)
        return pack_result(replace(entries[0], probes=probes, column_kinds=kinds))

    def add_reply(self, snapshot: Snapshot, request: LevelsRequest, reply: Aggregate) -> None:
        """A reply with an error is ignored, since the error may hide the results of any probe."""
        result = None if reply.errors else unpack_result(reply, request.create_result())
        if result is None or result.deferred_columns:
            return
        kinds = result.column_kinds
        role_kinds = _select_kinds(kinds, ColumnPlan(request.roles, []).names)
        entries = [replace(result, probes=(), column_kinds=role_kinds)]
        for probe, summary in zip(request.probes, result.probes, strict=True):
            probe_kinds = _select_kinds(kinds, list_columns(probe.input.expression))
            entries.append(replace(result, probes=(summary,), column_kinds=probe_kinds))
        for key, entry in zip(_list_keys(snapshot, request), entries, strict=True):
            self._entries[key] = entry
            self._entries.move_to_end(key)
        while len(self._entries) > _MAXIMUM_ENTRY_COUNT:
            self._entries.popitem(last=False)


def _list_keys(snapshot: Snapshot, request: LevelsRequest) -> list[bytes]:
    """Return the key of the roles, then that of each probe. Only errors have a probe's name."""
    family = get_family(request.specification)
    key = compute_key(snapshot.dataset, snapshot.id, request.roles, family.name, family.parameter)
    probes = (structs.replace(x, input=structs.replace(x.input, name="")) for x in request.probes)
    return [key, *(compute_key(key, probe) for probe in probes)]


def _select_kinds(kinds: ColumnKinds, names: Iterable[str]) -> ColumnKinds:
    return {name: kinds[name] for name in names if name in kinds}

"""Tells the workers their rows of the next job, after a worker has left or returned.

They then load those rows' segments and sum them before the night (journal/absent-workers.md).
"""

from collections import defaultdict
from collections.abc import Callable

from msgspec.structs import replace

from fewround.coordinator.core.block_locations import BlockLocations
from fewround.coordinator.core.events import MembersChanged, Send
from fewround.coordinator.core.parts import Part
from fewround.coordinator.core.planner import AssignmentPlanner
from fewround.coordinator.core.takeovers import lend_parts
from fewround.coordinator.core.work_budget import NEXT_TICK, Work
from fewround.coordinator.core.worker_registry import Liveness, WorkerRegistry
from fewround.protocol.messages import PlannedRows, RowRange

_BLOCKS_PER_MESSAGE = 4  # the assignment of this many blocks takes as long as one message
_RANGES_PER_BLOCK = 8  # likewise, for the ranges that a message lists


def announce_plan(
    event: MembersChanged,
    planner: AssignmentPlanner,
    registry: WorkerRegistry,
    locations: BlockLocations,
    send: Callable[[Send], None],
) -> Work:
    snapshot, members = event.snapshot, event.members
    while registry.are_members_arriving(members, locations.inventories, snapshot.row_count):
        yield NEXT_TICK
    parts = dict((yield from planner.create_plan(snapshot, locations, members, False)).parts)
    ready = locations.inventories.keys() & registry.list_workers(Liveness.READY)
    lent = defaultdict[str, list[RowRange]](list)
    for name in sorted(parts.keys() - ready):  # it keeps its part while it may soon be back
        for holder, part in lend_parts([parts[name]], locations, ready, ready).items():
            lent[holder] += part
        yield len(parts[name]) // _RANGES_PER_BLOCK
    for name in sorted(ready):
        if registry.get_liveness(name):  # it may have disconnected since
            part, keys = parts.get(name) or Part(), locations.get_files(name).keys
            packed = part.pack_ranges(keys, locations.versions[name])
            borrowed_ids = (*packed.other_borrowed_ids, *(rows[0] for rows in lent[name]))
            ranges = (*packed.other_ranges, *lent[name])
            packed = replace(packed, other_ranges=ranges, other_borrowed_ids=borrowed_ids)
            send(Send(name, PlannedRows(snapshot.dataset, packed)))
            yield _BLOCKS_PER_MESSAGE + len(borrowed_ids) // _RANGES_PER_BLOCK

"""The copies that restore a dataset's replica count across zones, without the leaving workers."""

from bisect import insort
from collections import defaultdict
from collections.abc import Iterator, Set
from heapq import merge
from itertools import chain

from fewround.datasets.copies import get_file_identity
from fewround.datasets.disk_changes import DiskChanges
from fewround.placement.copy_planner import CopyPlanner
from fewround.placement.holders import Copies, iterate_segments, list_copies
from fewround.placement.needed_copies import NeededCopies, iterate_earlier_keys
from fewround.placement.table_logs import LOG_PATH, list_log_holders, list_needed_logs
from fewround.placement.zones import REQUIRED_ZONE_COUNT, Zones, collect_zones, has_zones
from fewround.protocol.datasets import Piece
from fewround.protocol.placement import CopyPlan, UnplannedBlock, UnplannedCause
from fewround.protocol.tables import TableLog
from fewround.store.records import HeldBlock

# A worker's files keep going to one target until that exceeds the emptiest by this share of the
# mean. Otherwise a large cluster would need a call of rsync for nearly every file.
_IMBALANCE_SHARE = 0.05


def plan_repair(
    changes: DiskChanges,
    zones: Zones,
    single_zone_keys: Set[str],
    leaving_workers: Set[str],
    needed_ids: Set[str],
) -> CopyPlan:
    """Return the copies that give each row `replica_count` holders that stay, in two zones.

    That includes the blocks of earlier snapshots that are in `needed_ids`, and the tables' logs.
    """
    planner = CopyPlanner(changes, zones, leaving_workers)
    repair, visited = _Repair(planner, single_zone_keys), set[str]()
    files = chain(*map(NeededCopies(changes, needed_ids).iterate_files, sorted(leaving_workers)))
    new_keys = changes.get_keys("new")  # a scan could not commit a copy below `_retained/`
    keys = chain(
        (key for key in map(get_file_identity, files) if key not in new_keys),
        changes.get_keys("degraded"),
        single_zone_keys,
        filter(needed_ids.__contains__, iterate_earlier_keys(changes)),
    )
    for key in keys:
        if planner.is_full:
            return planner.create_plan(is_truncated=True)
        if key not in visited:
            visited.add(key)
            repair.repair_block(key)
    replicas = changes.replicas
    for name in sorted(leaving_workers & replicas.workers):
        for log in list_needed_logs(replicas, name):
            _repair_log(planner, log, 1)
    for table in replicas.dataset.table_state.tables.values():
        _repair_log(planner, table.log, replicas.dataset.replica_count)
    return planner.create_plan(is_truncated=False)


def _repair_log(planner: CopyPlanner, log: TableLog, holder_count: int) -> None:
    """Copy the table until `holder_count` targets have `log`, first to those with its files."""
    sources, files = list_log_holders(planner.replicas, log), planner.replicas.files
    holders = planner.include_table_targets(sources).intersection(planner.targets)
    for target in sorted(planner.targets, key=lambda name: not files[name]):
        is_needed = len(holders) < holder_count and target not in holders
        if is_needed and any(not planner.add_table(source, target) for source in sorted(sources)):
            holders.add(target)
    if len(holders) < holder_count:
        has_targets = not holders.issuperset(planner.targets)
        cause: UnplannedCause = "other_files" if has_targets else "no_target"
        block = UnplannedBlock(LOG_PATH, log.table_id, cause if sources else "no_holder")
        planner.unplanned += [] if block in planner.unplanned else [block]


class _Repair:
    def __init__(self, planner: CopyPlanner, single_zone_keys: Set[str]) -> None:
        self._planner, self._single_zone_keys = planner, single_zone_keys
        self._replica_count = planner.replicas.dataset.replica_count
        self._targets = set(planner.targets)
        is_spread = self._replica_count > 1 and has_zones(planner.replicas.dataset, planner.zones)
        self._zone_count = REQUIRED_ZONE_COUNT if is_spread else 0
        self._partners: dict[frozenset[str], str] = {}  # the last target for each set of holders
        self._slack = _IMBALANCE_SHARE * planner.row_counts.total() / (len(planner.targets) or 1)
        # By zone, each target with its row count, in ascending order.
        self._loads: defaultdict[str | None, list[tuple[int, str]]] = defaultdict(list)
        for name in planner.targets:
            insort(self._loads[planner.zones.get(name)], (planner.row_counts[name], name))

    def repair_block(self, key: str) -> None:
        planner = self._planner
        block = planner.changes.blocks.get(key) or planner.replicas.blocks[key]
        copies = list_copies(planner.replicas, key, block)
        causes = [self._repair_segment(key, block, copies, x) for x in iterate_segments(copies)]
        if self._replica_count < REQUIRED_ZONE_COUNT and key in self._single_zone_keys:
            causes.append("one_replica")
        if key not in planner.changes.blocks:  # the producer has deleted the rest of it
            causes = [cause for cause in causes if cause != "no_holder"]
        if cause := next(filter(None, causes), None):
            planner.unplanned.append(UnplannedBlock(block.path, block.id, cause))

    def _repair_segment(
        self, key: str, block: HeldBlock, copies: Copies, pieces: list[Piece | None]
    ) -> UnplannedCause | None:
        planner = self._planner
        if not pieces:
            return "no_holder"
        while True:
            all_holders = frozenset(planner.list_holders(copies, pieces))
            holders, partner = all_holders & self._targets, self._partners.get(all_holders)
            zones = collect_zones(holders, planner.zones)
            has_all_replicas = len(holders) >= self._replica_count
            if has_all_replicas and len(zones) >= self._zone_count:
                return None
            cause: UnplannedCause | None = "no_target"
            for target in self._iterate_targets(
                block, partner, zones, needs_new_zone=has_all_replicas
            ):
                if target not in holders:
                    load = planner.row_counts[target], target
                    if not (cause := planner.add_copy(key, block, copies, pieces, target)):
                        loads = self._loads[planner.zones.get(target)]
                        loads.remove(load)
                        insort(loads, (planner.row_counts[target], target))
                        self._partners[all_holders] = target
                        break
            if cause:
                return cause

    def _iterate_targets(
        self, block: HeldBlock, partner: str | None, zones: Set[str], *, needs_new_zone: bool
    ) -> Iterator[str]:
        """Yield the workers outside `zones` first: the last holders, `partner`, the emptiest."""
        new_zones = self._loads.keys() - {None, *zones}
        for group in [new_zones] if needs_new_zone else [new_zones, self._loads.keys() - new_zones]:
            for name in block.holders:
                if name in self._targets and self._planner.zones.get(name) in group:
                    yield name
            if partner and self._planner.zones.get(partner) in group:
                lowest_count, _ = min(self._loads[zone][0] for zone in group)
                if self._planner.row_counts[partner] <= lowest_count + self._slack:
                    yield partner
            yield from (name for _, name in merge(*(self._loads[zone] for zone in group)))

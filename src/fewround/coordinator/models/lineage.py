"""Reads a dataset's history to tell which delivery added a block, and which blocks are held."""

import asyncio
from collections import defaultdict, deque
from collections.abc import Awaitable, Callable, Collection, Iterable, Mapping, Sequence, Set
from copy import copy
from itertools import chain, filterfalse
from typing import cast

from msgspec.structs import replace

from fewround.coordinator.models import causes, records
from fewround.coordinator.models.delivery_steps import (
    divide_step,
    fill_row_counts,
    find_dilutions,
    find_successors,
    group_deliveries,
)
from fewround.coordinator.models.holds import ChangeTrace, Step, compute_model_digest, is_suspended
from fewround.datasets.globs import match_globs
from fewround.lru import LruCache
from fewround.programs.refit.delivery_groups import DeliveryGroup
from fewround.protocol.block_table import OrderedBlocks, PackedBlocks
from fewround.protocol.datasets import Block, Snapshot
from fewround.protocol.deliveries import UNKNOWN_ROW_COUNT, DeliveryRecord
from fewround.protocol.models import Change, HoldRecord
from fewround.protocol.results import HeldDelivery, RefitChanges
from fewround.protocol.shares import unpack_block_sources
from fewround.store.records import DatasetRecord, HeldBlock
from fewround.store.repository import Repository

_CACHED_BLOCK_COUNT = 2**20
_CACHED_TRACE_COUNT = 4096

FindRowCounts = Callable[[DatasetRecord, Sequence[str]], Awaitable[Mapping[str, int]]]


def list_new_deliveries(dataset: DatasetRecord, previous: str, snapshot: str) -> dict[str, str]:
    """Return the snapshot of each delivery that changed the dataset from `previous` to `snapshot`.

    A commit without a name counts under its snapshot's id. If the dataset lacks `previous`, only
    the last commit counts.
    """
    last = dataset.snapshots[snapshot].sequence
    first = dataset.snapshots[previous].sequence + 1 if previous in dataset.snapshots else last
    names: dict[str, list[str]] = {
        key: [] for key, record in dataset.snapshots.items() if first <= record.sequence <= last
    }
    complete = set()
    for delivery in sorted(dataset.deliveries.values(), key=lambda item: item.sequence):
        is_open = delivery.snapshot in names and delivery.snapshot not in complete
        if is_open and _has_made_snapshot(dataset, delivery):
            names[delivery.snapshot].append(delivery.name)
            if not delivery.is_superseded:
                complete.add(delivery.snapshot)
    return {name: key for key, deliveries in names.items() for name in deliveries or [key]}


def _has_made_snapshot(dataset: DatasetRecord, delivery: DeliveryRecord) -> bool:
    """A commit without changes gives its deliveries the latest snapshot too, at a later time."""
    return delivery.committed_at == dataset.snapshots[delivery.snapshot].summary.committed_at


class _SnapshotReader:
    """Loads snapshots in the order of their commits, and replays no entry of the log twice."""

    def __init__(self, repository: Repository, dataset: DatasetRecord) -> None:
        self._repository, self._dataset = repository, dataset
        self.parent_ids = dict(zip(dataset.snapshots, ["", *dataset.snapshots], strict=False))
        self._requested_ids: deque[str] = deque()
        requested_ids = iter(self._requested_ids.popleft, None)
        self._snapshots = repository.iterate_snapshots(dataset, requested_ids)
        self._last = Snapshot(dataset.name, "", ())

    async def load_snapshot(self, snapshot_id: str) -> Snapshot:
        """Return the snapshot, which must not precede the last one. "" has no blocks."""
        latest_id = self._dataset.latest_snapshot or ""
        if snapshot_id == self._last.id:
            return self._last
        # An ordinary night needs only the last two, which the repository keeps.
        if snapshot_id == latest_id or (
            snapshot_id == self.parent_ids[latest_id] and not self._last.id
        ):
            self._last = await self._repository.load_snapshot(self._dataset.name, snapshot_id)
        else:
            self._requested_ids.append(snapshot_id)
            self._last = await anext(self._snapshots)
        return self._last


class Lineage:
    """Its caches spare the models of a run from comparing the same snapshots again."""

    def __init__(
        self, repository: Repository, find_row_counts: FindRowCounts | None = None
    ) -> None:
        """`find_row_counts` gets a dataset and ids, and returns those that workers now have."""
        self._repository = repository
        self._find_row_counts = find_row_counts
        self._lock = asyncio.Lock()
        self._steps = LruCache[tuple[str, str, str], Step](_CACHED_BLOCK_COUNT, _count_blocks)
        self._traces = LruCache[tuple[object, ...], ChangeTrace](_CACHED_TRACE_COUNT)

    async def group_new_blocks(
        self, name: str, previous: str, snapshot: str, model: str | None = None
    ) -> dict[str, DeliveryGroup]:
        """Return what each delivery since `previous` has changed, if there are several.

        One that an earlier held result of `model` has judged has no `dilution`.
        """
        dataset = self._repository.datasets[name]
        if snapshot not in dataset.snapshots:  # a candidate, which directly follows `previous`
            return {}
        deliveries = list_new_deliveries(dataset, previous, snapshot)
        if len(deliveries) < 2:
            return {}
        steps: dict[str, Step] = {}
        for key, step in (await self._load_steps(dataset, deliveries.values())).items():
            own = await asyncio.to_thread(_divide_commit, dataset, key, step)
            steps |= {x: own.get(x, own[""]) for x in deliveries if deliveries[x] == key}
        added = (item for step in steps.values() for item in step.added.items())
        unknown = (key for key, row_count in added if row_count == UNKNOWN_ROW_COUNT)
        if self._find_row_counts and (block_ids := await asyncio.to_thread(list, unknown)):
            found = await self._find_row_counts(dataset, block_ids)
            steps = (
                {key: fill_row_counts(step, found) for key, step in steps.items()}
                if found
                else steps
            )
        first, last = (dataset.snapshots.get(key) for key in (previous, snapshot))
        row_counts = [max(item.summary.row_count, 1) if item else 1 for item in (first, last)]
        held_names = {item.delivery for item in await self.list_held_deliveries(name, snapshot)}
        groups = await asyncio.to_thread(group_deliveries, steps, row_counts[1], held_names)
        judged = self._list_judged_deliveries(dataset, previous, snapshot, model)
        dilutions = await asyncio.to_thread(find_dilutions, steps, *row_counts)
        reader = _SnapshotReader(self._repository, dataset)
        for delivery, dilution in dilutions.items():
            if delivery not in judged:
                source = await reader.load_snapshot(deliveries[delivery])
                blocks = [
                    source.get_block(x.id) or replace(x, path=f"{x.id} of delivery {delivery}")
                    for x in dilution.blocks
                ]
                dilution = dilution._replace(blocks=blocks)
                groups[delivery] = groups[delivery]._replace(dilution=dilution)
        return groups

    async def add_replaced_blocks(
        self, snapshot: Snapshot, previous: str, groups: Mapping[str, DeliveryGroup]
    ) -> Snapshot:
        """Return `snapshot` with the other blocks of `groups`, unless their snapshots have expired.

        In shared storage, a never committed block needs the source in its delivery's record.
        """
        dataset = self._repository.datasets[snapshot.dataset]
        diluted = [x for item in groups.values() if item.dilution for x in item.dilution.blocks]
        block_ids = {x.id for x in diluted}.union(*(item.removed_ids for item in groups.values()))
        absent_ids = await asyncio.to_thread(list, filterfalse(snapshot.has_block, block_ids))
        sources: dict[str, bytes] = {}
        for name, group in groups.items():
            if group.dilution and (record := dataset.deliveries.get(name)):
                sources |= await asyncio.to_thread(unpack_block_sources, record.replaced_sources)
        blocks: dict[str, HeldBlock | None] = {
            x.id: HeldBlock(x.id, x.path, x.row_count, (), source=sources.get(x.id, b""))
            for x in diluted
            if (x.id in sources or not dataset.shared) and not snapshot.has_block(x.id)
        }
        keys = {previous, *list_new_deliveries(dataset, previous, snapshot.id).values()}
        reader, kept = _SnapshotReader(self._repository, dataset), dict[str, HeldBlock]()
        for key in filter(keys.__contains__, list(dataset.snapshots)):
            entries = (await reader.load_snapshot(key)).table.entries.create_view(HeldBlock)
            found = filter(None, await asyncio.to_thread(list, entries.list_blocks(absent_ids)))
            if dataset.is_expired(key):
                blocks |= {block.id: None for block in found}
            else:
                kept |= {block.id: block for block in found}
        table = copy(cast(PackedBlocks[HeldBlock], snapshot.table))
        table.entries = table.entries.create_view(HeldBlock)
        table = await asyncio.to_thread(table.apply_changes, (blocks | kept).items())
        return replace(snapshot, id=f"{table.digest:032x}", blocks=OrderedBlocks(table))

    def _list_judged_deliveries(
        self, dataset: DatasetRecord, previous: str, snapshot: str, model: str | None
    ) -> Collection[str]:
        """Return those of the last held result before `snapshot` that has the present `model`."""
        if not (record := records.find_model(self._repository, model or "")):
            return ()
        sequence, digest = dataset.snapshots[snapshot].sequence, compute_model_digest(record)
        for result in reversed(records.list_results(self._repository, record.name)):
            is_earlier = result.snapshot in dataset.snapshots and result.position[0] < sequence
            if is_earlier and (result.status, result.model_digest) == ("held", digest):
                return list_new_deliveries(dataset, previous, result.snapshot)
        return ()

    async def describe_deliveries(
        self, name: str, previous: str, snapshot_id: str, changes: RefitChanges, model: str
    ) -> list[causes.NewDelivery]:
        """Return the deliveries since `previous` whose changes the snapshot may have."""
        dataset, out_of_bounds = self._repository.datasets[name], set[str]()
        deliveries = list_new_deliveries(dataset, previous, snapshot_id)
        paths, has_unread_means = (
            causes.list_blamed_paths(changes),
            causes.has_unread_means(changes),
        )
        if paths or has_unread_means:
            snapshot = await self._repository.load_snapshot(name, snapshot_id)
            groups = await self.group_new_blocks(name, previous, snapshot_id, model)
            out_of_bounds.update(() if groups else deliveries)
            for delivery, group in groups.items():
                replaced = group.dilution.blocks if group.dilution else ()
                blocks = chain(replaced, map(snapshot.get_block, group.block_ids))
                is_unread = has_unread_means and bool(replaced)
                if is_unread or await asyncio.to_thread(_has_any_path, blocks, paths):
                    out_of_bounds.add(delivery)
        includes_removals = not causes.is_cause_in_additions(changes)
        candidates = [Change(*item, previous, includes_removals) for item in deliveries.items()]
        traces = await self._find_covering_traces(dataset, candidates, snapshot_id)
        return [
            causes.NewDelivery(
                *change[:2],
                has_additions=bool(trace.added_ids),
                is_out_of_bounds=change.delivery in out_of_bounds,
                has_removals=trace.has_removals,
                replaced_by=_list_replacing_deliveries(trace, traces.values()),
            )
            for change, trace in traces.items()
        ]

    async def list_holds(self, name: str, snapshot: str) -> list[HoldRecord]:
        """Return the open holds, of any model, whose changes `snapshot` may have."""
        holds = [hold for hold in records.list_holds(self._repository, name) if not hold.is_ended]
        changes = [hold.change for hold in holds]
        dataset = self._repository.datasets[name]
        traces = await self._find_covering_traces(dataset, changes, snapshot)
        return [hold for hold in holds if hold.change in traces]

    async def list_held_deliveries(self, name: str, snapshot: str) -> list[HeldDelivery]:
        """Return the holds that a result of `snapshot` must name."""
        return [
            hold.describe()
            for hold in await self.list_holds(name, snapshot)
            if not is_suspended(hold, records.find_model(self._repository, hold.model))
        ]

    async def _find_covering_traces(
        self, dataset: DatasetRecord, changes: Sequence[Change], snapshot_id: str
    ) -> dict[Change, ChangeTrace]:
        """Return the trace of each of `changes` that the snapshot may have."""
        sequence = dataset.snapshots[snapshot_id].sequence
        keys = {
            change: (dataset.name, start, change)
            for change in changes
            if (start := dataset.snapshots[change.snapshot].sequence) <= sequence
        }
        if not keys:
            return {}
        async with self._lock:
            traces = {change: self._traces.get_value(key) for change, key in keys.items()}
            new_changes = [change for change, trace in traces.items() if trace is None]
            known = {change: trace for change, trace in traces.items() if trace}
            # A later acceptance also releases its blocks in this snapshot.
            last = max([sequence, *(x for change in keys for x in change.accepted_sequences)])
            known |= await self._extend_traces(dataset, known.values(), new_changes, last)
            for change in new_changes:
                self._traces.put_value(keys[change], known[change])
        return {change: known[change] for change in keys if known[change].covers_snapshot(sequence)}

    async def _extend_traces(
        self,
        dataset: DatasetRecord,
        traces: Iterable[ChangeTrace],
        new_changes: Sequence[Change],
        sequence: int,
    ) -> dict[Change, ChangeTrace]:
        """Bring `traces` to `sequence`, and return those of `new_changes`.

        All share one pass over the commits, since a new leader has no trace of any hold.
        """
        behind = [item for item in traces if item.sequence < sequence]
        if not (behind or new_changes):
            return {}
        reader, begun = _SnapshotReader(self._repository, dataset), {}
        starting: defaultdict[str, list[Change]] = defaultdict(list)  # by snapshot
        base_ids = set()  # the published snapshots, unless they directly precede their change
        for change in new_changes:
            starting[change.snapshot].append(change)
            if change.previous_snapshot != reader.parent_ids[change.snapshot]:
                base_ids.add(change.previous_snapshot)
        bases: dict[str, Snapshot] = {}
        for key, record in list(dataset.snapshots.items()):
            if record.sequence > sequence:
                break
            may_restore = record.has_restored_blocks is not False
            due = [item for item in behind if item.needs_step(record.sequence, may_restore)]
            if due or key in starting:
                step = await self._load_step(reader, dataset, key)
            for trace in due:
                trace.apply_step(record.sequence, step)
            totals: dict[str, Step] = {}  # since each published snapshot
            for change in starting.get(key, ()):
                if (base := bases.get(change.previous_snapshot)) and base.id not in totals:
                    snapshot = await reader.load_snapshot(key)
                    totals[base.id] = await asyncio.to_thread(_compare_snapshots, base, snapshot)
                total = totals.get(change.previous_snapshot, step)
                begun[change] = _begin_trace(dataset, change, step, total)
                behind.append(begun[change])
            if key in base_ids:
                bases[key] = await reader.load_snapshot(key)
        for trace in behind:
            trace.sequence = sequence
        return begun

    async def _load_steps(self, dataset: DatasetRecord, ids: Iterable[str]) -> dict[str, Step]:
        """Return the step that made each of `ids`, which are in the order of their commits."""
        async with self._lock:
            reader = _SnapshotReader(self._repository, dataset)
            return {key: await self._load_step(reader, dataset, key) for key in dict.fromkeys(ids)}

    async def _load_step(
        self, reader: _SnapshotReader, dataset: DatasetRecord, snapshot_id: str
    ) -> Step:
        """Return the difference from the preceding snapshot."""
        parent_id = reader.parent_ids[snapshot_id]
        if step := self._steps.get_value(key := (dataset.name, snapshot_id, parent_id)):
            return step
        parent = await reader.load_snapshot(parent_id)
        snapshot = await reader.load_snapshot(snapshot_id)
        step = await asyncio.to_thread(_compare_snapshots, parent, snapshot)
        record = dataset.snapshots[snapshot_id]
        if record.has_restored_blocks is not False:
            new_ids = await self._repository.load_new_ids(dataset.name, record.sequence)
            restored_ids = filterfalse(new_ids.__contains__, step.added)
            step = step._replace(restored_ids=await asyncio.to_thread(frozenset, restored_ids))
        if record.allow_repeats:
            ids = await asyncio.to_thread(_match_blocks, snapshot, step.added, record.allow_repeats)
            step = step._replace(repeating_ids=ids)
        if record.has_restored_blocks is None:
            step = step._replace(is_legacy=not await asyncio.to_thread(_has_table, parent, step))
        self._steps.put_value(key, step)
        return step


def _begin_trace(dataset: DatasetRecord, change: Change, step: Step, total: Step) -> ChangeTrace:
    """Return the trace of `change` at its own snapshot, which `step` has made.

    `total` is the difference from the published snapshot. A return to its blocks is no change, so
    that a revert is never held.
    """
    steps = _divide_commit(dataset, change.snapshot, step)
    index = list(steps).index(change.delivery if change.delivery in steps else "")
    own, *later = list(steps.values())[index:]
    additions = find_successors(own, later)
    # A removed block that the published snapshot lacks may have replaced any of that one's.
    removals = own.removed if own.removed.keys() <= total.removed.keys() else total.removed
    return ChangeTrace(
        change,
        dataset.snapshots[change.snapshot].sequence,
        frozenset(key for key in additions if key in total.added),
        missing_ids=set(removals if change.includes_removals or not additions else ()),
        has_removals=bool(removals),
    )


def _list_replacing_deliveries(trace: ChangeTrace, others: Iterable[ChangeTrace]) -> frozenset[str]:
    """Return the deliveries whose blocks have replaced those of `trace`, directly or not."""
    ids = trace.suspect_ids - trace.added_ids
    return frozenset(x.change.delivery for x in others if not x.added_ids.isdisjoint(ids))


def _divide_commit(dataset: DatasetRecord, snapshot: str, step: Step) -> dict[str, Step]:
    """Return the step of each delivery that made `snapshot`, in order. The last has the key ""."""
    superseded = [
        record
        for record in dataset.deliveries.values()
        if record.is_superseded
        and record.snapshot == snapshot
        and _has_made_snapshot(dataset, record)
    ]
    names = [*(record.name for record in superseded), ""]
    return dict(zip(names, divide_step(step, superseded), strict=True))


def _has_any_path(blocks: Iterable[Block | None], paths: Set[str]) -> bool:
    return any(block and block.path in paths for block in blocks)


def _match_blocks(snapshot: Snapshot, block_ids: Iterable[str], globs: Sequence[str]) -> Set[str]:
    blocks = filter(None, map(snapshot.get_block, block_ids))
    return frozenset(block.id for block in blocks if match_globs(globs, [block.path]))


def _compare_snapshots(parent: Snapshot, snapshot: Snapshot) -> Step:
    """Return the difference without renamed blocks, and without those that have no rows."""
    removed, added = (
        {block.id: block.row_count for block in blocks if block.row_count}
        for blocks in snapshot.compare_blocks(parent)
    )
    for renamed_id in added.keys() & removed.keys():
        del added[renamed_id], removed[renamed_id]
    return Step(added, removed)


def _has_table(parent: Snapshot, step: Step) -> bool:
    entries = parent.table.entries.create_view(HeldBlock)
    return any(entries[block_id].table for block_id in step.removed)


def _count_blocks(step: Step) -> int:
    return 1 + len(step.added) + len(step.removed)

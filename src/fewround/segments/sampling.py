"""Weighted random samples of a segment's source rows, drawn without reading the other rows.

Every interval is a power of 2, so that jobs share their draws. See journal/segment-pilot.md.
"""

import math
from collections.abc import Callable, Hashable, Sequence
from dataclasses import dataclass
from functools import partial
from typing import Any, NamedTuple

import numpy as np
import xxhash
from numpy.typing import NDArray

from fewround.columns.operations import RowIndices, select_rows
from fewround.columns.row_loops import find_true_indices, gather_entries, view_bits
from fewround.jit import define_kernel
from fewround.protocol.aggregate import FloatArray
from fewround.protocol.rows import Batch, Column
from fewround.segments.boosts import BoostRule, Boosts, create_boost_rule
from fewround.segments.codes import join_columns, repeat_row
from fewround.segments.derived import hash_mask, load_derived, load_slot_columns, load_slot_derived
from fewround.segments.format import LANE_COUNT, SPARSE_ROLES, Part, Segment
from fewround.segments.reader import find_sparse_rows, read_sparse_column
from fewround.segments.statistics import Mask, find_first_steps, list_key_values

# The uniform sample has one row in this many, but stays within these row counts.
_UNIFORM_INTERVAL, _MINIMUM_UNIFORM_COUNT, _MAXIMUM_UNIFORM_COUNT = 1024, 2**13, 2**14
_CANDIDATE_FACTOR = 2  # candidate slots for each drawn row, so that few give more than one


class SampledRows(NamedTuple):
    batch: Batch
    intervals: FloatArray  # each row's inverse sampling probability


@dataclass(frozen=True, slots=True)
class _Cells:
    """The codes of the groups of some slots."""

    outer_codes: NDArray[np.uint16]
    inner_codes: list[NDArray[np.uint8]]


@dataclass(frozen=True, slots=True)
class _SlotDraw:
    slots: list[RowIndices]  # by part
    cells: list[_Cells]
    entry_indices: RowIndices
    intervals: NDArray[np.uint32]


@dataclass(frozen=True, slots=True)
class _SparseDraw:
    rows: list[RowIndices]  # by chunk
    intervals: NDArray[np.uint32]


def round_interval(interval: float) -> int:
    """Return the power of 2 that is nearest to `interval`, and at least 1."""
    return 1 << max(round(math.log2(max(interval, 1))), 0)


def draw_indices(count: int, interval: int, generator: np.random.Generator) -> RowIndices:
    """Draw one random index per `interval` indices; a fixed stride could match periodic data."""
    indices = np.arange(0, count, interval, dtype=np.uint32)
    indices += generator.integers(interval, size=len(indices), dtype=np.uint32)
    return indices[:-1] if count and indices[-1] >= count else indices


def sample_uniformly(
    segment: Segment, is_entry_selected: Mask, names: Sequence[str]
) -> SampledRows | None:
    """Return a small sample of the selected entries' rows, in which all have one interval."""
    row_count = int(segment.entries.row_counts[is_entry_selected].sum())
    count = min(max(row_count / _UNIFORM_INTERVAL, _MINIMUM_UNIFORM_COUNT), _MAXIMUM_UNIFORM_COUNT)
    return sample_rows(segment, is_entry_selected, round_interval(row_count / count), names, False)


def sample_rows(
    segment: Segment,
    is_entry_selected: Mask,
    interval: int,
    names: Sequence[str],
    is_boosted: bool = True,
    draw_index: int = 0,
) -> SampledRows | None:
    """Return one in `interval` rows of the selected entries, or None if none is drawn.

    Their sparse columns have the default value. `is_boosted` adds rare and extreme rows.
    Samples with another `draw_index` are independent.
    """
    key = "slots", hash_mask(is_entry_selected), interval, is_boosted, draw_index
    compute = partial(_draw_slots, segment, is_entry_selected, interval, is_boosted, draw_index)
    draw = load_slot_derived(segment, key, compute)
    # A uniform sample is small, and its users ask for one column after another.
    key_names = [x for x in segment.plan.list_names("key") if x in names or not is_boosted]
    gather = partial(_gather_slots, segment, draw)
    keys = load_slot_columns(segment, key, key_names, gather) if len(draw.intervals) else {}

    def load_column(name: str) -> Column:
        if segment.roles[name] in SPARSE_ROLES:
            return repeat_row(segment.fill_columns[name], len(draw.intervals))
        if segment.roles[name] == "key":
            return keys[name]
        select = partial(select_rows, segment.entries.columns[name], draw.entry_indices)
        return load_slot_derived(segment, (key, "entry", name), select)

    return _create_rows(segment, key, draw.intervals, names, load_column)


def count_sparse_rows(segment: Segment, names: Sequence[str]) -> int:
    """Return the most rows in which one of the sparse columns of `names` has no default value."""
    items = (x.sparse_columns.get(name) for x in segment.sparse_chunks for name in set(names))
    return sum(len(item.row_indices) for item in items if item)


def sample_sparse_rows(
    segment: Segment, is_source_selected: Mask, interval: int, names: Sequence[str]
) -> SampledRows | None:
    """Like `sample_rows`, for the rows in which a sparse column of `names` has no default value."""
    sparse_names = tuple(sorted(name for name in names if segment.roles[name] in SPARSE_ROLES))
    key = "sparse", hash_mask(is_source_selected), interval, sparse_names
    compute = partial(_draw_sparse_rows, segment, is_source_selected, interval, sparse_names)
    draw = load_derived(segment, key, compute)

    def load_column(name: str) -> Column:
        gather_column = partial(gather_sparse_column, segment, draw.rows, name)
        return load_derived(segment, (key, name), gather_column)

    return _create_rows(segment, key, draw.intervals, names, load_column)


def gather_sparse_column(segment: Segment, rows: Sequence[RowIndices], name: str) -> Column:
    """Return a column of the sparse table. `rows` has the indices in each chunk."""
    pairs = zip(segment.sparse_chunks, rows, strict=True)
    return _join_parts([read_sparse_column(segment, x, name, y) for x, y in pairs if len(y)])


def _create_rows(
    segment: Segment,
    key: Hashable,
    intervals: NDArray[np.uint32],
    names: Sequence[str],
    load_column: Callable[[str], Column],
) -> SampledRows | None:
    if not len(intervals):
        return None
    columns = {name: load_column(name) for name in names}
    batch = Batch(f"{segment.sources[0]} {key}", 0, len(intervals), columns, segment.column_names)
    return SampledRows(batch, intervals.astype(np.float64))


def _create_generator(segment: Segment, *values: object) -> np.random.Generator:
    """Segments with equal formats must not draw the same rows."""
    text = repr((segment.first_source, values))
    return np.random.default_rng(xxhash.xxh3_64_intdigest(text.encode()))


def _list_boost_rules(segment: Segment, is_entry_selected: Mask) -> dict[str, BoostRule]:
    def create_rules() -> dict[str, BoostRule]:
        values = list_key_values(segment, is_entry_selected)
        if (sample := sample_uniformly(segment, is_entry_selected, list(values))) is None:
            return {}
        rules = {
            name: create_boost_rule(sample.batch.columns[name], item.column, item.is_complete)
            for name, item in values.items()
        }
        return {name: rule for name, rule in rules.items() if rule}

    return load_slot_derived(segment, ("rules", hash_mask(is_entry_selected)), create_rules)


def _draw_slots(
    segment: Segment, is_entry_selected: Mask, interval: int, is_boosted: bool, draw_index: int
) -> _SlotDraw:
    """A candidate slot gives one in `step` of its rows, and a boosted one is always a candidate."""
    rules = _list_boost_rules(segment, is_entry_selected) if is_boosted and interval > 1 else {}
    generator = _create_generator(segment, interval, is_boosted)
    generator = generator.spawn(draw_index)[-1] if draw_index else generator
    multiplicity = round_interval(segment.row_count / segment.merged_row_count)
    step = min(_CANDIDATE_FACTOR * multiplicity, interval) if multiplicity > 1 else 1
    draws = []
    for part in segment.parts:
        slots = draw_indices(part.slot_count, interval // step, generator)
        steps = np.full(len(slots), step, np.uint32)
        if (boosts := _compute_slot_boosts(part, rules)) is not None:
            slots = slots[gather_entries(boosts, slots) == 0]
            boosted = find_true_indices(boosts != 0)
            intervals = np.maximum(np.uint32(interval) >> gather_entries(boosts, boosted), 1)
            steps, slots = np.append(steps[: len(slots)], intervals), np.append(slots, boosted)
        positions, entries = _draw_entries(part, is_entry_selected, slots, steps, generator)
        slots, intervals = slots[positions], np.full(len(positions), interval, np.uint32)
        if boosts is not None:
            intervals = np.maximum(intervals >> gather_entries(boosts, slots), 1)
        draws.append((slots, _locate_cells(part, slots), entries, intervals))
    all_slots, cells, entry_indices, all_intervals = zip(*draws, strict=True)
    return _SlotDraw(
        list(all_slots), list(cells), np.concatenate(entry_indices), np.concatenate(all_intervals)
    )


def _compute_slot_boosts(part: Part, rules: dict[str, BoostRule]) -> Boosts | None:
    """Return the largest boost of each slot's columns, or None if all are zero."""

    def compute_maximum(columns: dict[str, Column]) -> Boosts | None:
        boosts = (rules[name].compute_boosts(x) for name, x in columns.items() if name in rules)
        return _find_maximum(list(boosts))

    lane_boosts = [
        gather_entries(boosts, part.lane_codes[:, index].ravel())
        for index, group in enumerate(part.inner_groups)
        if (boosts := compute_maximum(group)) is not None
    ]
    if (boosts := compute_maximum(part.outer_group)) is not None:
        lane_counts = LANE_COUNT * np.diff(part.slice_starts)
        lane_boosts.append(boosts[part.partition_codes].repeat(lane_counts))
    if (boosts := _find_maximum(lane_boosts)) is not None:
        boosts = boosts.view(f"u{LANE_COUNT}").repeat(part.heights).view(np.uint8)
    return _find_maximum([boosts, compute_maximum(part.columns)])


def _find_maximum(arrays: Sequence[Boosts | None]) -> Boosts | None:
    """The result overwrites one of `arrays`."""
    maximum = None
    for array in arrays:
        if array is not None:
            maximum = array if maximum is None else np.maximum(maximum, array, out=maximum)
    return maximum


def _draw_entries(
    part: Part,
    is_entry_selected: Mask,
    slots: RowIndices,
    steps: NDArray[np.uint32],
    generator: np.random.Generator,
) -> tuple[RowIndices, RowIndices]:
    """Draw one in `steps` selected rows of each of `slots`, from a random one on.

    Return each drawn row's position in `slots`, and its entry.
    """
    histories = part.histories
    node_counts = histories.sum_by_node(is_entry_selected.astype(np.float64)).astype(np.uint32)
    nodes = np.array([gather_entries(codes, slots) for codes in histories.codes], np.uint32)
    row_counts = sum(gather_entries(node_counts, row) for row in nodes)
    phases = generator.integers(2**32, size=len(slots), dtype=np.uint32) & (steps - np.uint32(1))
    kept = find_true_indices(phases < row_counts)
    row_counts, phases, steps = (x[kept] for x in (np.asarray(row_counts), phases, steps))
    counts = (row_counts - phases + steps - 1) // steps
    entries = np.empty(int(counts.sum()), np.uint32)
    trie = view_bits(histories.parents), view_bits(histories.entry_indices)
    nodes = np.ascontiguousarray(nodes[:, kept].T)
    _walk_histories(*trie, view_bits(is_entry_selected), nodes, phases, steps, entries)
    return kept.repeat(counts), entries


def _locate_cells(part: Part, slots: RowIndices) -> _Cells:
    steps, lanes = np.divmod(slots.astype(np.int64), LANE_COUNT)
    partitions = part.step_starts.searchsorted(steps, "right") - 1
    slices = find_first_steps(part).searchsorted(steps, "right") - 1
    inner_codes = [part.lane_codes[slices, index, lanes] for index in range(len(part.inner_groups))]
    return _Cells(part.partition_codes[partitions], inner_codes)


def _gather_slots(segment: Segment, draw: _SlotDraw, names: list[str]) -> list[Column]:
    """It visits each part once, since that may read the part from its file."""
    columns: dict[str, list[Column]] = {name: [] for name in names}
    for index, (slots, cells) in enumerate(zip(draw.slots, draw.cells, strict=True)):
        if len(slots):
            for name, column in _gather_part(segment.parts[index], slots, cells, names).items():
                columns[name].append(column)
    return list(map(_join_parts, columns.values()))


def _gather_part(
    part: Part, slots: RowIndices, cells: _Cells, names: list[str]
) -> dict[str, Column]:
    groups = part.outer_group, *part.inner_groups, part.columns
    all_codes: list[NDArray[Any]] = [cells.outer_codes, *cells.inner_codes, slots]
    return {
        name: select_rows(group[name], codes)
        for group, codes in zip(groups, all_codes, strict=True)
        for name in names
        if name in group
    }


def _join_parts(columns: Sequence[Column]) -> Column:
    return columns[0] if len(columns) == 1 else join_columns(columns)


def _draw_sparse_rows(
    segment: Segment, is_source_selected: Mask, interval: int, sparse_names: Sequence[str]
) -> _SparseDraw:
    is_entry_selected = segment.select_entries(is_source_selected)
    rules = _list_boost_rules(segment, is_entry_selected) if interval > 1 else {}
    generator = _create_generator(segment, interval, sparse_names)
    all_rows, all_intervals = [], [np.zeros(0, np.uint32)]
    for chunk in segment.sparse_chunks:
        rows = find_sparse_rows(chunk, is_source_selected, sparse_names)
        intervals = np.full(len(rows), interval, np.uint32)
        if interval > 1 and len(rows):
            columns = (
                rule.compute_boosts(select_rows(chunk.columns[name], rows))
                for name, rule in rules.items()
            )
            if (boosts := _find_maximum(list(columns))) is not None:
                intervals = np.maximum(intervals >> boosts, 1)
            phases = generator.integers(2**32, size=len(rows), dtype=np.uint32)
            kept = find_true_indices(phases & (intervals - np.uint32(1)) == 0)
            rows, intervals = rows[kept], intervals[kept]
        all_rows.append(rows)
        all_intervals.append(intervals)
    return _SparseDraw(all_rows, np.concatenate(all_intervals))


@define_kernel
def _walk_histories(
    parents: NDArray[np.uint32],
    entry_indices: NDArray[np.uint32],
    is_entry_selected: NDArray[np.uint8],
    nodes: NDArray[np.uint32],
    phases: NDArray[np.uint32],
    steps: NDArray[np.uint32],
    entries: NDArray[np.uint32],
) -> None:
    """For each row of `nodes`, write its selected entry number `phase`, and each `step` after."""
    count = 0
    for row in range(len(nodes)):
        remaining = np.int64(phases[row])
        for index in range(nodes.shape[1]):
            node = nodes[row, index]
            while node:
                entry, node = entry_indices[node], parents[node]
                if is_entry_selected[entry]:
                    if remaining == 0:
                        entries[count] = entry
                        count, remaining = count + 1, np.int64(steps[row])
                    remaining -= 1


def compile_sampling() -> None:
    indices, nodes = np.zeros(0, np.uint32), np.zeros((0, 1), np.uint32)
    trie, mask = view_bits(indices), view_bits(np.zeros(0, np.bool_))
    _walk_histories(trie, trie, mask, nodes, indices, indices, indices)

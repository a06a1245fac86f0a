"""Emitting the kernel of a `Shape`.

It takes a tile of slices at a time, through short loops whose values fit in the registers:

1. Each cell's effects are looked up, and copied to its slots.
2. Each slot's columns are read, and give its variables and the terms of its loss. A long loss has
   a loop of its own.
3. The products of the variables are summed, in blocks.
4. The tables of the groups that vary within a cell are updated, once for each slot.
5. The other tables are updated, once for each cell.

One loop for all of this takes up to 1.6 times as long; see journal/fused-kernel.md.
"""

import functools
import itertools
import math
from collections.abc import Iterable, Iterator, Sequence
from contextlib import contextmanager, nullcontext
from typing import Any

from llvmlite import ir

from fewround.kernels.fused.function import (
    FIRST_EFFECTS,
    HEIGHTS,
    INDEX,
    LANE_CODES,
    LANE_SUMS,
    LOSS_WIDTH,
    TILE,
    TILE_SLOT_COUNT,
    ZEROS,
    KernelFunction,
    Step,
)
from fewround.kernels.fused.lanes import convert_to_rows
from fewround.kernels.fused.row_terms import WEIGHT, TermEmitter, has_separate_loss
from fewround.kernels.fused.shape import (
    Moment,
    Shape,
    Table,
    list_outer_moments,
    list_tables,
    pad_width,
)
from fewround.kernels.fused.values import ValueEmitter
from fewround.kernels.tracing import Traced, create_splat
from fewround.kernels.vector_ir import (
    FLOAT,
    REGISTER_WIDTH,
    add_to_memory,
    build_vector,
    load_index,
    load_scalar,
)
from fewround.segments.format import LANE_COUNT

_PRODUCT_BLOCK = (4, 5) if REGISTER_WIDTH == 8 else (3, 3)  # fits in registers with its operands
_PREFETCH_SLICE_COUNT = 64
_BYTE = ir.IntType(8)
_Sums = dict[Moment, Any]


def emit_module(shape: Shape) -> Any:
    _KernelEmitter(shape, function := KernelFunction()).emit_function()
    return function.module


class _KernelEmitter:
    def __init__(self, shape: Shape, function: KernelFunction) -> None:
        self._shape, self._function, self._builder = shape, function, function.builder
        self._tables, self._outer_moments = list_tables(shape), list_outer_moments(shape)
        self._slot_tables = [
            table
            for table in self._tables
            if any(shape.groups[index].varies_in_cell for index in table.group_indices)
        ]
        self._cell_tables = [table for table in self._tables if table not in self._slot_tables]
        self._cell_moments = _list_moments(self._cell_tables)
        others = [moment for moment in self._outer_moments if moment not in self._cell_moments]
        # The loop of the loss has few registers left, so it sums no share of a class.
        self._totals = [item for item in others if not item[1] and not item[0][-1].isdigit()]
        self._products = [moment for moment in others if moment not in self._totals]
        self._cell_values = [
            value
            for value in dict.fromkeys(shape.list_values())
            if value.operator == "lookup" and value.settings[1].level == "inner"
        ]

    def emit_function(self) -> None:
        builder, function = self._builder, self._function
        first_slice, stop_slice, first_step = function.bounds
        next_slice = function.create_variable(first_slice)
        next_slot = function.create_variable(builder.mul(first_step, INDEX(LANE_COUNT)))
        body = function.start_loop()
        self._first_slice, self._first_slot = builder.load(next_slice), builder.load(next_slot)
        self._emit_cell_effects(stop_slice)
        self._emit_losses()
        for block in _divide_moments(self._products):
            with self._emit_outer_sums(block) as sums, self._emit_tile_steps() as (step, _):
                self._add_moments(sums, step)
        if self._slot_tables:
            self._emit_slot_updates()
        if self._cell_tables:
            self._emit_cell_updates()
        builder.store(self._stop_slice, next_slice)
        builder.store(builder.add(self._first_slot, self._slot_count), next_slot)
        function.end_loop(body, builder.icmp_signed("<", self._stop_slice, stop_slice))
        builder.ret_void()

    def _add_moments(self, sums: _Sums, step: Step) -> None:
        for moment, pointer in sums.items():
            self._function.add_to_variable(pointer, step.get_moment(moment))

    @contextmanager
    def _emit_outer_sums(self, moments: Iterable[Moment]) -> Iterator[_Sums]:
        """Yield a register for each moment, and then add it to the sums of the partition."""
        builder, function = self._builder, self._function
        yield (sums := {moment: function.create_variable(ZEROS) for moment in moments})
        lane_sums = function.load_buffer(LANE_SUMS)
        for moment, pointer in sums.items():
            offset = self._outer_moments.index(moment) * REGISTER_WIDTH
            add_to_memory(
                builder, function.advance_pointer(lane_sums, offset), builder.load(pointer)
            )

    @contextmanager
    def _emit_steps(
        self, start: Any, stop: Any, stride: int, width: int = REGISTER_WIDTH
    ) -> Iterator[tuple[Step, Any]]:
        """Yield the vectors at the positions `start` to `stop` of the tile, and their slots."""
        function, tile = self._function, self._function.load_buffer(TILE)
        with function.emit_loop(start, stop, stride) as position:
            yield (
                Step(function, tile, position, width),
                self._builder.add(self._first_slot, position),
            )

    def _emit_tile_steps(self, width: int = REGISTER_WIDTH) -> Any:
        return self._emit_steps(INDEX(0), self._slot_count, width, width)

    @contextmanager
    def _emit_cells(self, index: Any, position: Any) -> Iterator[tuple[ValueEmitter, Any]]:
        """Yield each vector of cells of the slice `index`, and the context of its steps.

        The variable `position` advances beyond the slice.
        """
        builder, function = self._builder, self._function
        heights = function.advance_pointer(function.load_buffer(HEIGHTS, _BYTE), index)
        stride = LANE_COUNT * self._shape.inner_group_count
        codes = function.advance_pointer(function.load_buffer(LANE_CODES, _BYTE), index, stride)
        function.prefetch_element(codes, _PREFETCH_SLICE_COUNT * stride)
        start = builder.load(position)
        stop = builder.add(start, builder.mul(load_index(builder, heights, 0), INDEX(LANE_COUNT)))
        builder.store(stop, position)
        lanes = function.emit_loop(INDEX(0), INDEX(LANE_COUNT), REGISTER_WIDTH)
        with nullcontext(INDEX(0)) if REGISTER_WIDTH == LANE_COUNT else lanes as lane:
            values = ValueEmitter(self._shape, function, builder.gep(codes, [lane]))
            yield values, self._emit_steps(builder.add(start, lane), stop, LANE_COUNT)

    @contextmanager
    def _emit_tile_cells(self) -> Iterator[tuple[ValueEmitter, Any]]:
        position = self._function.create_variable(INDEX(0))
        with (
            self._function.emit_loop(self._first_slice, self._stop_slice) as index,
            self._emit_cells(index, position) as cells,
        ):
            yield cells

    def _emit_cell_effects(self, stop_slice: Any) -> None:
        """This loop also decides where the tile ends."""
        builder, function = self._builder, self._function
        position, limit = map(function.create_variable, (INDEX(0), stop_slice))
        with function.emit_loop(self._first_slice, limit) as index:
            with self._emit_cells(index, position) as (values, steps):
                channels = self._load_cell_channels(values)
                with steps as (step, _):
                    for key, value in channels.items():
                        step.put_value(key, value)
            self._slot_count, self._stop_slice = (
                builder.load(position),
                builder.add(index, INDEX(1)),
            )
            is_full = builder.icmp_signed(">=", self._slot_count, INDEX(TILE_SLOT_COUNT))
            builder.store(builder.select(is_full, self._stop_slice, stop_slice), limit)

    def _emit_losses(self) -> None:
        channel_terms = {term for term, _, _ in (*self._products, *_list_moments(self._tables))}
        shape, function = self._shape, self._function
        if is_separate := has_separate_loss(shape):
            with self._emit_tile_steps() as (step, slot):
                self._read_inputs(step, slot).store_inputs()
            padding = Step(function, function.load_buffer(TILE), self._slot_count, LOSS_WIDTH)
            padding.put_value(WEIGHT, Traced(self._builder, create_splat(FLOAT, LOSS_WIDTH, 0.0)))
        steps = self._emit_tile_steps(LOSS_WIDTH if is_separate else REGISTER_WIDTH)
        with self._emit_outer_sums(self._totals) as sums, steps as (step, slot):
            if is_separate:
                terms = TermEmitter(shape, function, step, ValueEmitter(shape, function, None))
                terms.load_inputs()
            else:
                terms = self._read_inputs(step, slot)
            terms.emit_terms(channel_terms)
            self._add_moments(sums, step)

    def _read_inputs(self, step: Step, slot: Any) -> TermEmitter:
        known = {value: step.get_value(value) for value in self._cell_values}
        values = ValueEmitter(self._shape, self._function, None, slot, known)
        slopes = {key: step.get_value(("slope", key)) for key in self._cell_slopes}
        for index, group in enumerate(self._shape.groups):
            if group.varies_in_cell:
                self._add_effects(slopes, index, self._load_slot_codes(values, step, index))
        terms = TermEmitter(self._shape, self._function, step, values)
        terms.read_inputs(slopes)
        return terms

    def _emit_slot_updates(self) -> None:
        with self._emit_tile_cells() as (values, steps), steps as (step, slot):
            vectors = {key: step.get_moment(key).value for key in _list_moments(self._slot_tables)}
            self._update_tables(self._slot_tables, values.enter_step(slot), vectors)

    def _emit_cell_updates(self) -> None:
        builder, function = self._builder, self._function
        with (
            self._emit_outer_sums(self._cell_moments) as totals,
            self._emit_tile_cells() as (values, steps),
        ):
            sums = {moment: function.create_variable(ZEROS) for moment in self._cell_moments}
            with steps as (step, _):
                self._add_moments(sums, step)
            vectors = {moment: builder.load(pointer) for moment, pointer in sums.items()}
            self._update_tables(self._cell_tables, values, vectors)
            for moment, pointer in totals.items():
                builder.store(builder.fadd(builder.load(pointer), vectors[moment]), pointer)

    def _load_group_codes(self, values: ValueEmitter, addends: Any, *known: list[Any]) -> list[Any]:
        """Return for each lane the sum of `addends` of a `Group`, and of the `known` ones."""
        builder, rows = self._builder, list(known)
        for codes, operand in addends:
            lanes = values.load_codes(codes)
            if operand is not None:
                table = self._function.load_pointer(operand, ir.IntType(16))
                lanes = [builder.zext(builder.load(builder.gep(table, [i])), INDEX) for i in lanes]
            rows.append(lanes)
        return [functools.reduce(builder.add, lane) for lane in zip(*rows, strict=True)]

    def _load_slot_codes(self, values: ValueEmitter, step: Step, index: int) -> list[Any]:
        """The addends of the inner groups come from a channel."""
        builder, addends = self._builder, self._shape.groups[index].addends
        others = [item for item in addends if item[0].level != "inner"]
        if len(others) == len(addends):
            return self._load_group_codes(values, addends)
        channel = builder.bitcast(step.locate_channel(("codes", index)), INDEX.as_pointer())
        known = [load_scalar(builder, channel, lane) for lane in range(REGISTER_WIDTH)]
        return self._load_group_codes(values, others, known)

    def _add_effects(self, slopes: dict[int, Any], index: int, codes: list[Any]) -> None:
        """Add the effects of the group `index` to `slopes`, by variable."""
        group, effects = (
            self._shape.groups[index],
            self._function.load_buffer(FIRST_EFFECTS + index),
        )
        for variable in group.variables:
            slopes[variable] = slopes.get(variable, 0.0) + self._function.gather_floats(
                effects, codes
            )
            effects = self._function.advance_pointer(
                effects, self._function.load_integer(group.code_count)
            )

    def _load_cell_channels(self, values: ValueEmitter) -> dict[Any, Any]:
        builder, slopes = self._builder, dict[int, Any]()
        channels: dict[Any, Any] = {value: values.get_value(value) for value in self._cell_values}
        for index, group in enumerate(self._shape.groups):
            if not group.varies_in_cell:
                self._add_effects(slopes, index, self._load_group_codes(values, group.addends))
            elif addends := [item for item in group.addends if item[0].level == "inner"]:
                codes = build_vector(builder, self._load_group_codes(values, addends))
                channels["codes", index] = Traced(builder, codes)
        self._cell_slopes = list(slopes)
        return channels | {("slope", variable): value for variable, value in slopes.items()}

    def _update_tables(self, tables: list[Table], values: ValueEmitter, vectors: _Sums) -> None:
        builder, function, groups, updates = self._builder, self._function, self._shape.groups, []
        load_codes = functools.cache(
            lambda index: self._load_group_codes(values, groups[index].addends)
        )

        @functools.cache
        def convert_block(moments: tuple[Moment, ...]) -> list[Any]:
            padding = [ZEROS] * (pad_width(len(moments)) - len(moments))
            return convert_to_rows(builder, [*map(vectors.get, moments), *padding])

        for table in tables:
            rows, *others = map(load_codes, table.group_indices)
            if others:
                count = self._function.load_integer(groups[table.group_indices[1]].code_count)
                pairs = zip(rows, others[0], strict=True)
                rows = [builder.add(builder.mul(row, count), column) for row, column in pairs]
            output = function.load_buffer(FIRST_EFFECTS + len(groups) + self._tables.index(table))
            starts = range(0, len(table.moments), REGISTER_WIDTH)
            blocks = {i: convert_block(table.moments[i : i + REGISTER_WIDTH]) for i in starts}
            updates.append((output, table.width, rows, blocks))
        for lane, (output, width, rows, blocks) in itertools.product(
            range(REGISTER_WIDTH), updates
        ):
            row = function.advance_pointer(output, rows[lane], width)
            for start, block in blocks.items():
                add_to_memory(builder, function.advance_pointer(row, start), block[lane])


def _list_moments(tables: Iterable[Table]) -> list[Moment]:
    return list(dict.fromkeys(itertools.chain(*(table.moments for table in tables))))


def _divide_moments(moments: Sequence[Moment]) -> list[list[Moment]]:
    """Return blocks of at most `_PRODUCT_BLOCK` weighted variables times variables.

    Consecutive blocks are joined while they have no more sums than a whole one.
    """
    rows = {key: index for index, key in enumerate(dict.fromkeys(item[:2] for item in moments))}
    blocks: dict[tuple[int, int], list[Moment]] = {}
    for moment in moments:
        key = rows[moment[:2]] // _PRODUCT_BLOCK[0], max(moment[2] - 1, 0) // _PRODUCT_BLOCK[1]
        blocks.setdefault(key, []).append(moment)
    joined: list[list[Moment]] = []
    for block in blocks.values():
        if joined and len(joined[-1]) + len(block) <= math.prod(_PRODUCT_BLOCK):
            joined[-1] += block
        else:
            joined.append(block)
    return joined

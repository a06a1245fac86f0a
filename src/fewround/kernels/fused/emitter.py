"""Emitting the loop of a `Shape`.

The kernel is `add_slices(operands, buffers, partition, first_slice, stop_slice, step)`, for
slices of one partition. `buffers` has the addresses that are numbered below. After them come the
effects of each group, by variable and code, and then each of `list_tables`.
"""

import functools
import itertools
import operator
from collections.abc import Iterable, Iterator, Sequence
from contextlib import contextmanager
from typing import Any

from llvmlite import ir
from numba.core import cgutils

from fewround.kernels.fused.shape import (
    EXPECTED,
    NULL_TERMS,
    NULL_WEIGHT,
    ROW_TERMS,
    Group,
    Moment,
    Shape,
    Table,
    list_outer_moments,
    list_tables,
    pad_width,
)
from fewround.kernels.fused.values import (
    FLOATS,
    INDEX,
    ValueEmitter,
    convert_to_columns,
    convert_to_rows,
    list_blocks,
    varies_in_cell,
)
from fewround.kernels.tracing import Traced
from fewround.kernels.vector_ir import (
    FLOAT,
    REGISTER_WIDTH,
    add_to_memory,
    load_index,
    load_scalar,
    load_vector,
    store_vector,
)
from fewround.model.families.families import FAMILIES
from fewround.segments.format import LANE_COUNT, MAXIMUM_HEIGHT

FUNCTION_NAME = "add_slices"
(
    HEIGHTS,
    LANE_CODES,
    NODE_WEIGHTS,  # by node and class, in rows of `pad_width`
    CLASS_FACTORS,  # what the terms of each class multiply the loss by
    SLOPES,  # by partition and variable, and then the null model's intercept
    LANE_SUMS,  # by outer moment and lane of a register
    TILE,  # scratch memory of `count_tile_floats`
    FIRST_EFFECTS,
) = range(8)

# With more sums than this, the products of variables are summed later, from a tile of steps.
_MAXIMUM_SUM_COUNT = 26 if REGISTER_WIDTH == 8 else 20
_PRODUCT_BLOCK = (4, 5) if REGISTER_WIDTH == 8 else (3, 3)  # fits in registers with its operands
_TILE_STEP_COUNT = 16  # from which the tile is summed
_ZEROS = FLOATS(None)


def count_tile_floats(shape: Shape) -> int:
    column_count = len(shape.variables) + len(ROW_TERMS) + shape.class_count
    return (_TILE_STEP_COUNT + MAXIMUM_HEIGHT) * column_count * REGISTER_WIDTH


def emit_module(shape: Shape) -> Any:
    module = ir.Module()
    words = INDEX.as_pointer()
    signature = ir.FunctionType(ir.VoidType(), [words, words, *[INDEX] * 4])
    function = ir.Function(module, signature, FUNCTION_NAME)
    for argument in function.args[:2]:
        argument.add_attribute("noalias")
    _KernelEmitter(shape, function).emit_function()
    return module


class _Moments:
    """The moments of a vector of slots, with each product of a term and a variable emitted once."""

    def __init__(self, factors: dict[Any, Any]) -> None:
        """`factors` has the terms by their names, and the variables by their numbers."""
        self.factors: dict[Any, Any] = factors | {0: 1.0}
        self._products: dict[tuple[str, int], Any] = {}

    def get_moment(self, moment: Moment) -> Any:
        term, first, second = moment
        if (term, first) not in self._products:
            self._products[term, first] = self.factors[term] * self.factors[first]
        return self._products[term, first] * self.factors[second]


class _KernelEmitter:
    def __init__(self, shape: Shape, function: Any) -> None:
        self._shape, self._builder = shape, ir.IRBuilder(function.append_basic_block())
        self._operands, self._buffers, self._partition, *self._bounds = function.args
        self._tables, self._outer_moments = list_tables(shape), list_outer_moments(shape)
        self._slot_tables = [item for item in self._tables if self._varies_in_cell(item)]
        self._cell_tables = [item for item in self._tables if item not in self._slot_tables]
        moments = itertools.chain(*(table.moments for table in self._cell_tables))
        self._cell_moments = list(dict.fromkeys(moments))
        others = [moment for moment in self._outer_moments if moment not in self._cell_moments]
        is_tiled = len(self._outer_moments) > _MAXIMUM_SUM_COUNT
        self._tiled_moments = [moment for moment in others if is_tiled and moment[1]]
        self._register_moments = [item for item in others if item not in self._tiled_moments]
        self._tile_factors = list(dict.fromkeys(filter(None, sum(self._tiled_moments, ()))))

    def _varies_in_cell(self, table: Table) -> bool:
        return any(self._shape.groups[index].varies_in_cell for index in table.group_indices)

    def _load_buffer(self, index: int, element: Any = FLOAT) -> Any:
        address = load_scalar(self._builder, self._buffers, index)
        return self._builder.inttoptr(address, element.as_pointer())

    def _advance_pointer(self, pointer: Any, index: Any, stride: int = 1) -> Any:
        index = INDEX(index) if isinstance(index, int) else index
        offset = index if stride == 1 else self._builder.mul(index, INDEX(stride))
        return self._builder.gep(pointer, [offset])

    def _create_variable(self, value: Any) -> Any:
        with self._builder.goto_entry_block():
            self._builder.position_at_start(self._builder.block)
            pointer = self._builder.alloca(value.type)
        self._builder.store(value, pointer)
        return pointer

    @contextmanager
    def _emit_loop(self, start: Any, stop: Any, step: int = 1) -> Iterator[Any]:
        """Yield the index of a loop that runs at least once."""
        builder, counter = self._builder, self._create_variable(start)
        body, end = builder.append_basic_block(), builder.append_basic_block()
        builder.branch(body)
        builder.position_at_end(body)
        index = builder.load(counter)
        yield index
        builder.store(following := builder.add(index, INDEX(step)), counter)
        builder.cbranch(builder.icmp_signed("<", following, stop), body, end)
        builder.position_at_end(end)

    def _add_moments(self, sums: dict[Moment, Any], moments: _Moments) -> None:
        for moment, pointer in sums.items():
            total = Traced(self._builder, self._builder.load(pointer))
            self._builder.store((total + moments.get_moment(moment)).value, pointer)

    def _locate_lane_sums(self, moment: Moment) -> Any:
        index = self._outer_moments.index(moment)
        return self._advance_pointer(self._load_buffer(LANE_SUMS), index * REGISTER_WIDTH)

    def emit_function(self) -> None:
        builder, (first_slice, stop_slice, first_step) = self._builder, self._bounds
        self._register_sums = {key: self._create_variable(_ZEROS) for key in self._register_moments}
        self._tile_length = self._create_variable(INDEX(0))
        cursor = self._create_variable(builder.mul(first_step, INDEX(LANE_COUNT)))
        with self._emit_loop(first_slice, stop_slice) as index:
            heights = self._advance_pointer(self._load_buffer(HEIGHTS, cgutils.int8_t), index)
            start = builder.load(cursor)
            stop = builder.add(start, builder.mul(load_index(builder, heights, 0), INDEX(8)))
            builder.store(stop, cursor)
            codes = self._load_buffer(LANE_CODES, cgutils.int8_t)
            codes = self._advance_pointer(codes, index, LANE_COUNT * self._shape.inner_group_count)
            with self._emit_loop(INDEX(0), INDEX(LANE_COUNT), REGISTER_WIDTH) as lane:
                lane = INDEX(0) if REGISTER_WIDTH == LANE_COUNT else lane
                self._emit_slice(builder.gep(codes, [lane]), builder.add(start, lane), stop)
                if self._tiled_moments:
                    is_last = builder.icmp_signed("==", builder.add(index, INDEX(1)), stop_slice)
                    self._emit_tile_sums(is_last)
        for moment, pointer in self._register_sums.items():
            add_to_memory(builder, self._locate_lane_sums(moment), builder.load(pointer))
        builder.ret_void()

    def _emit_slice(self, lane_codes: Any, start: Any, stop: Any) -> None:
        builder, shape = self._builder, self._shape
        values = ValueEmitter(builder, self._operands, self._partition, lane_codes)
        for value in (*shape.conditions, *shape.weights, *shape.variables):
            if not varies_in_cell(value):
                values.get_value(value)
        slopes: dict[int, Any] = {}
        for index, group in enumerate(shape.groups):
            if not group.varies_in_cell:
                self._add_effects(slopes, values, index, self._load_group_codes(values, group))
        slopes[0] = slopes.get(0, 0.0) + self._load_slope(values, 0)
        sums = {moment: self._create_variable(_ZEROS) for moment in self._cell_moments}
        with self._emit_loop(start, stop, LANE_COUNT) as slot:
            moments = self._emit_step(values.enter_step(slot), dict(slopes))
            self._add_moments(sums | self._register_sums, moments)
            self._store_tile_step(moments)
        totals = {moment: builder.load(pointer) for moment, pointer in sums.items()}
        self._update_tables(self._cell_tables, values, {}, totals)
        for moment, total in totals.items():
            add_to_memory(builder, self._locate_lane_sums(moment), total)

    def _load_slope(self, values: ValueEmitter, variable: int) -> Traced:
        stride = len(self._shape.variables) + 2
        slopes = self._advance_pointer(self._load_buffer(SLOPES), self._partition, stride)
        return values.broadcast(load_scalar(self._builder, slopes, variable))

    def _load_group_codes(self, values: ValueEmitter, group: Group) -> list[Any]:
        builder, addends = self._builder, []
        for codes, operand in group.addends:
            lanes = values.load_codes(codes)
            if operand is not None:
                table = values.load_pointer(operand, ir.IntType(16))
                lanes = [builder.zext(builder.load(builder.gep(table, [i])), INDEX) for i in lanes]
            addends.append(lanes)
        return [functools.reduce(builder.add, lane) for lane in zip(*addends, strict=True)]

    def _add_effects(
        self, slopes: dict[int, Any], values: ValueEmitter, index: int, codes: list[Any]
    ) -> None:
        group, effects = self._shape.groups[index], self._load_buffer(FIRST_EFFECTS + index)
        for variable in group.variables:
            slopes[variable] = slopes.get(variable, 0.0) + values.gather_floats(effects, codes)
            effects = self._advance_pointer(effects, values.load_integer(group.code_count))

    def _load_class_weights(self, values: ValueEmitter) -> list[Any]:
        builder, shape, table = self._builder, self._shape, self._load_buffer(NODE_WEIGHTS)
        width = pad_width(shape.class_count)
        columns: list[Any] = []
        nodes = [
            [self._advance_pointer(table, code, width) for code in values.load_codes(codes)]
            for codes in shape.history_codes
        ]
        for start, size in list_blocks(width):
            rows = [
                [load_vector(builder, self._advance_pointer(p, start), FLOAT, size) for p in lane]
                for lane in zip(*nodes, strict=True)
            ]
            columns += convert_to_columns(
                builder, [functools.reduce(builder.fadd, r) for r in rows]
            )
        return [Traced(builder, column) for column in columns[: shape.class_count]]

    def _emit_step(self, values: ValueEmitter, slopes: dict[int, Any]) -> _Moments:
        shape = self._shape
        codes = {}
        for index, group in enumerate(shape.groups):
            if group.varies_in_cell:
                codes[index] = self._load_group_codes(values, group)
                self._add_effects(slopes, values, index, codes[index])
        class_weights = self._load_class_weights(values)
        weight = functools.reduce(operator.add, class_weights)
        multipliers = list(map(values.get_value, shape.weights))
        response, exposure, offset = (
            default if value is None else values.get_value(value)
            for value, default in (
                (shape.response, 0.0),
                (shape.exposure, 1.0),
                (shape.offset, 0.0),
            )
        )
        nonzeros = [weight, *multipliers, *map(values.get_value, shape.conditions)]
        nonzeros += [exposure] if shape.exposure else []
        # A selection, not a product: any value of a slot that adds nothing may be infinite.
        is_counted = functools.reduce(operator.and_, (value != 0.0 for value in nonzeros))
        factors: dict[Any, Any] = {}
        predictor = slopes[0] + offset
        for number, value in enumerate(shape.variables, 1):
            variable = values.get_value(value)
            factors[number] = is_counted.select(variable, 0.0)
            slope = slopes.get(number, 0.0) + self._load_slope(values, number)
            predictor = predictor + slope * variable
        multiplier = functools.reduce(operator.mul, multipliers, 1.0)
        evaluate = functools.partial(self._evaluate_loss, values, response, exposure)
        terms = dict(zip(ROW_TERMS, evaluate(predictor), strict=True))
        if shape.has_null_model:
            terms |= self._evaluate_null_model(values, evaluate, offset)
        for name, term in terms.items():
            factors[name] = is_counted.select(weight * multiplier * term, 0.0)
        if shape.class_terms:
            mean = is_counted.select(multiplier * terms[EXPECTED], 0.0)
            shares = [
                item * values.broadcast(load_scalar(self._builder, class_factors, index)) * mean
                for class_factors in [self._load_buffer(CLASS_FACTORS)]
                for index, item in enumerate(class_weights)
            ]
            factors |= zip(shape.class_terms, shares, strict=True)
            factors[EXPECTED] = functools.reduce(operator.add, shares)
        moments = _Moments(factors)
        keys = itertools.chain(*(table.moments for table in self._slot_tables))
        vectors = {key: is_counted.convert(moments.get_moment(key)) for key in dict.fromkeys(keys)}
        self._update_tables(self._slot_tables, values, codes, vectors)
        return moments

    def _evaluate_loss(
        self, values: ValueEmitter, response: Any, exposure: Any, predictor: Any
    ) -> Sequence[Any]:
        shape = self._shape
        family = next(f for f in FAMILIES if (f.name, f.link) == (shape.family, shape.link))
        parameter: Any = values.load_constant(shape.parameter)
        return family.row_function(response, predictor, exposure, parameter)

    def _evaluate_null_model(self, values: ValueEmitter, evaluate: Any, offset: Any) -> Any:
        shape = self._shape
        if shape.has_null_weight:
            return {NULL_WEIGHT: evaluate(offset)[2] if shape.is_proportional else 1.0}
        intercept = self._load_slope(values, len(shape.variables) + 1)
        score, observed, _, deviance, _ = evaluate(intercept + offset)
        return dict(zip(NULL_TERMS, (score, observed, deviance), strict=True))

    def _update_tables(
        self,
        tables: Iterable[Table],
        values: ValueEmitter,
        codes: dict[int, list[Any]],
        vectors: dict[Moment, Any],
    ) -> None:
        """`codes` has those that are already loaded, by group."""
        builder, groups, updates = self._builder, self._shape.groups, []
        convert_block = functools.cache(functools.partial(self._convert_block, vectors))
        for table in tables:
            for index in table.group_indices:
                if index not in codes:
                    codes[index] = self._load_group_codes(values, groups[index])
            rows, *others = (codes[index] for index in table.group_indices)
            if others:
                count = values.load_integer(groups[table.group_indices[1]].code_count)
                pairs = zip(rows, others[0], strict=True)
                rows = [builder.add(builder.mul(row, count), column) for row, column in pairs]
            output = self._load_buffer(FIRST_EFFECTS + len(groups) + self._tables.index(table))
            blocks = [
                (start, convert_block(table.moments[start : start + size], size))
                for start, size in list_blocks(table.width)
                if start < len(table.moments)
            ]
            updates.append((output, table.width, rows, blocks))
        for lane, (output, width, rows, blocks) in itertools.product(
            range(REGISTER_WIDTH), updates
        ):
            row = self._advance_pointer(output, rows[lane], width)
            for start, block in blocks:
                add_to_memory(builder, self._advance_pointer(row, start), block[lane])

    def _convert_block(
        self, vectors: dict[Moment, Any], moments: tuple[Moment, ...], size: int
    ) -> list[Any]:
        padding = [_ZEROS] * (pad_width(min(len(moments), size)) - len(moments))
        return convert_to_rows(self._builder, [*map(vectors.get, moments), *padding])

    def _locate_tile_factor(self, step: Any, factor: Any) -> Any:
        stride = len(self._tile_factors) * REGISTER_WIDTH
        first = self._advance_pointer(self._load_buffer(TILE), step, stride)
        return self._advance_pointer(first, self._tile_factors.index(factor) * REGISTER_WIDTH)

    def _store_tile_step(self, moments: _Moments) -> None:
        builder, step = self._builder, self._builder.load(self._tile_length)
        for factor in self._tile_factors:
            vector = moments.factors[factor].value
            store_vector(builder, self._locate_tile_factor(step, factor), vector)
        builder.store(builder.add(step, INDEX(1)), self._tile_length)

    def _emit_tile_sums(self, is_last: Any) -> None:
        builder, length = self._builder, self._builder.load(self._tile_length)
        is_full = builder.icmp_signed(">=", length, INDEX(_TILE_STEP_COUNT))
        with builder.if_then(builder.or_(is_full, is_last)):
            for block in _divide_moments(self._tiled_moments):
                sums = {moment: self._create_variable(_ZEROS) for moment in block}
                with self._emit_loop(INDEX(0), length) as step:
                    factors = {
                        key: self._load_floats(self._locate_tile_factor(step, key))
                        for key in dict.fromkeys(filter(None, sum(block, ())))
                    }
                    self._add_moments(sums, _Moments(factors))
                for moment, pointer in sums.items():
                    add_to_memory(builder, self._locate_lane_sums(moment), builder.load(pointer))
            builder.store(INDEX(0), self._tile_length)

    def _load_floats(self, pointer: Any) -> Traced:
        return Traced(self._builder, load_vector(self._builder, pointer, FLOAT, REGISTER_WIDTH))


def _divide_moments(moments: Sequence[Moment]) -> list[list[Moment]]:
    """Return blocks of at most `_PRODUCT_BLOCK` weighted variables times variables."""
    rows = {key: index for index, key in enumerate(dict.fromkeys(item[:2] for item in moments))}
    blocks: dict[tuple[int, int], list[Moment]] = {}
    for moment in moments:
        key = rows[moment[:2]] // _PRODUCT_BLOCK[0], max(moment[2] - 1, 0) // _PRODUCT_BLOCK[1]
        blocks.setdefault(key, []).append(moment)
    return list(blocks.values())

"""Emitting the weighted terms of the loss for a vector of slots, from the family's row function."""

import functools
import itertools
import operator
from collections.abc import Container, Iterator
from contextlib import contextmanager
from typing import Any

from llvmlite import ir

from fewround.kernels.fused.function import (
    CLASS_EFFECTS,
    INDEX,
    NODE_WEIGHTS,
    ZEROS,
    KernelFunction,
    Step,
)
from fewround.kernels.fused.lanes import convert_to_columns, list_blocks
from fewround.kernels.fused.shape import (
    EXPECTED,
    NULL_TERMS,
    NULL_WEIGHT,
    ROW_TERMS,
    Shape,
    Value,
    pad_width,
)
from fewround.kernels.fused.values import ValueEmitter
from fewround.kernels.tracing import Traced
from fewround.kernels.vector_ir import (
    FLOAT,
    REGISTER_WIDTH,
    build_vector,
    load_scalar,
    load_vector,
    store_vector,
)
from fewround.model.families.families import FAMILIES

WEIGHT = "weight"  # a channel
_NODES = ir.VectorType(ir.IntType(32), REGISTER_WIDTH)
_Terms = dict[str, Any]


def has_separate_loss(shape: Shape) -> bool:
    """Return whether the loss is so long that a loop over several vectors hides its latency."""
    is_single = shape.class_count == 1 and not shape.entry_list
    return is_single and bool(shape.information_terms) and not shape.is_proportional


class TermEmitter:
    def __init__(
        self, shape: Shape, function: KernelFunction, step: Step, values: ValueEmitter
    ) -> None:
        self._shape, self._function, self._builder = shape, function, function.builder
        self._step, self._values = step, values
        self._is_counted: Any = None
        self._roles: dict[str, Any] = {"response": 0.0, "exposure": 1.0, "offset": 0.0}

    def read_inputs(self, slopes: dict[int, Any]) -> None:
        """Put the variables in the step. `slopes` lacks those of the partition.

        A slot that adds nothing has zeros for its variables and terms, which may be invalid.
        """
        shape, values = self._shape, self._values
        self._class_weights = self._load_class_weights()
        self._weight, multipliers = (
            sum(self._class_weights),
            list(map(values.get_value, shape.weights)),
        )
        conditions = map(values.get_value, filter(None, (*shape.conditions, shape.exposure)))
        nonzeros = [*[self._weight] * bool(shape.history_codes), *multipliers, *conditions]
        self._is_counted = functools.reduce(operator.and_, (item != 0.0 for item in nonzeros))
        self._multiplier = functools.reduce(operator.mul, multipliers, 1.0)
        self._predictor = slopes.get(0, 0.0) + values.load_slope(0)
        for number, value in enumerate(shape.variables, 1):
            variable = self._is_counted.select(values.get_value(value), 0.0)
            self._step.put_value(number, variable)
            self._predictor += (slopes.get(number, 0.0) + values.load_slope(number)) * variable
        self._roles |= {name: values.get_value(value) for name, value in self._list_roles()}

    def _list_roles(self) -> list[tuple[str, Value]]:
        return [(name, value) for name in self._roles if (value := getattr(self._shape, name))]

    def store_inputs(self) -> None:
        """Pass the result of `read_inputs` to a later loop. It needs `has_separate_loss`."""
        self._step.put_value("predictor", self._predictor)
        self._step.put_value(WEIGHT, self._is_counted.select(self._weight * self._multiplier, 0.0))
        for name, _ in self._list_roles():
            self._step.put_value(name, self._roles[name])

    def load_inputs(self) -> None:
        self._predictor, self._weight = map(self._step.get_value, ("predictor", WEIGHT))
        self._is_counted, self._multiplier = self._weight != 0.0, 1.0
        self._roles |= {name: self._step.get_value(name) for name, _ in self._list_roles()}

    def emit_terms(self, channel_terms: Container[str]) -> None:
        """Put the terms in the step."""
        shape, exposure, offset = self._shape, self._roles["exposure"], self._roles["offset"]
        if shape.entry_list:
            terms = self._sum_entry_lists(exposure, offset)
        else:
            terms = self._evaluate_null_model(self._weight, exposure, offset)
            if shape.class_count == 1:
                terms |= self._evaluate_model(self._weight, exposure, offset)
            elif shape.is_proportional:
                terms |= self._scale_classes(self._class_weights, exposure, offset)
            else:
                terms |= self._sum_classes(self._class_weights, exposure, offset)
        for name, term in terms.items():
            self._step.put_value(name, term, name in channel_terms)

    def _load_class_weights(self) -> list[Any]:
        builder, function, shape = self._builder, self._function, self._shape
        if not shape.history_codes:
            return [1.0]
        table, width = function.load_buffer(NODE_WEIGHTS), pad_width(shape.class_count)
        if shape.class_count == 1:  # one array at a time, or the codes exceed the registers
            all_codes = map(self._values.load_codes, shape.history_codes)
            return [sum(function.gather_floats(table, codes) for codes in all_codes)]
        nodes = [
            [
                function.advance_pointer(table, code, width)
                for code in self._values.load_codes(codes)
            ]
            for codes in shape.history_codes
        ]
        columns: list[Any] = []
        for start, size in list_blocks(width):
            rows = (
                [
                    load_vector(builder, function.advance_pointer(p, start), FLOAT, size)
                    for p in lane
                ]
                for lane in zip(*nodes, strict=True)
            )
            columns += convert_to_columns(
                builder, [functools.reduce(builder.fadd, r) for r in rows]
            )
        return [Traced(builder, column) for column in columns[: shape.class_count]]

    def _evaluate_rows(self, predictor: Any, exposure: Any) -> Any:
        shape = self._shape
        family = next(f for f in FAMILIES if (f.name, f.link) == (shape.family, shape.link))
        parameter: Any = self._function.load_constant(shape.parameter, self._step.width)
        return family.row_function(self._roles["response"], predictor, exposure, parameter)

    def _apply_weight(self, weight: Any, terms: _Terms) -> _Terms:
        is_counted, weight = self._is_counted, weight * self._multiplier
        if isinstance(weight, Traced) and (self._shape.entry_list or self._shape.class_count > 1):
            is_counted = is_counted & (weight != 0.0)
        return {name: is_counted.select(weight * term, 0.0) for name, term in terms.items()}

    def _evaluate_model(self, weight: Any, exposure: Any, offset: Any) -> _Terms:
        terms = self._evaluate_rows(self._predictor + offset, exposure)
        return self._apply_weight(weight, dict(zip(ROW_TERMS, terms, strict=True)))

    def _evaluate_null_model(self, weight: Any, exposure: Any, offset: Any) -> _Terms:
        shape = self._shape
        if not shape.has_null_model:
            return {}
        if shape.has_null_weight:
            factor = self._evaluate_rows(offset, exposure)[2] if shape.is_proportional else 1.0
            return self._apply_weight(weight, {NULL_WEIGHT: factor})
        intercept = self._values.load_slope(len(shape.variables) + 1, self._step.width)
        score, observed, _, deviance, _ = self._evaluate_rows(intercept + offset, exposure)
        terms = zip(NULL_TERMS, (score, observed, deviance), strict=True)
        return self._apply_weight(weight, dict(terms))

    def _scale_classes(self, class_weights: list[Any], exposure: Any, offset: Any) -> _Terms:
        mean = self._evaluate_model(1.0, exposure, offset)[EXPECTED]
        factors = self._function.load_buffer(CLASS_EFFECTS)
        shares = [
            weight * self._function.broadcast(load_scalar(self._builder, factors, index)) * mean
            for index, weight in enumerate(class_weights)
        ]
        names = self._shape.list_class_terms(EXPECTED)
        return {EXPECTED: sum(shares), **dict(zip(names, shares, strict=True))}

    @contextmanager
    def _emit_totals(self, names: list[str], totals: _Terms) -> Iterator[Any]:
        """Yield the function by which a loop adds terms, and then put their sums in `totals`."""
        sums = {name: self._function.create_variable(ZEROS) for name in names}

        def add_terms(terms: _Terms) -> None:
            for name, term in terms.items():
                self._function.add_to_variable(sums[name], term)

        yield add_terms
        totals |= {name: Traced(self._builder, self._builder.load(p)) for name, p in sums.items()}

    def _sum_classes(self, class_weights: list[Any], exposure: Any, offset: Any) -> _Terms:
        """Store the terms of each class in their channels, and return their sums."""
        builder, function, shape, step = self._builder, self._function, self._shape, self._step
        for index, weight in enumerate(class_weights):
            step.put_value(("weight", index), weight)
        names = [shape.score_term, *shape.information_terms]
        for name in itertools.chain(*map(shape.list_class_terms, names)):
            step.locate_channel(name)
        totals: _Terms = {}
        with (
            self._emit_totals(list(ROW_TERMS), totals) as add_terms,
            function.emit_loop(INDEX(0), INDEX(shape.class_count)) as index,
        ):
            effect = builder.load(builder.gep(function.load_buffer(CLASS_EFFECTS), [index]))
            offset = offset + self._function.broadcast(effect)
            add_terms(
                terms := self._evaluate_model(
                    step.load_value(("weight", 0), index), exposure, offset
                )
            )
            for name in names:
                channel = step.locate_channel(shape.list_class_terms(name)[0], index)
                store_vector(builder, channel, terms[name].value)
        return totals

    def _sum_entry_lists(self, exposure: Any, offset: Any) -> _Terms:
        """Each lane walks the lists of its slot's nodes, one after the other."""
        builder, function, shape, values = self._builder, self._function, self._shape, self._values
        assert shape.entry_list is not None
        successors, exposures, offsets = shape.entry_list
        queue = [
            function.create_variable(builder.trunc(build_vector(builder, lanes), _NODES))
            for lanes in map(values.load_codes, shape.history_codes)
        ]
        totals: _Terms = {}
        with self._emit_totals([*ROW_TERMS, *NULL_TERMS], totals) as add_terms:
            body, pending = function.start_loop(), list(map(builder.load, queue))
            for _ in pending[1:]:
                is_done = builder.icmp_unsigned("==", pending[0], _NODES(None))
                pairs = zip([*pending[1:], _NODES(None)], pending, strict=True)
                pending = [builder.select(is_done, following, item) for following, item in pairs]
            nodes = [builder.zext(node, INDEX) for node in self._function.spill_vector(pending[0])]
            weight = self._function.gather_floats(function.load_buffer(NODE_WEIGHTS), nodes)
            if exposures is not None:
                exposure = exposure * self._function.gather_floats(
                    self._function.load_pointer(exposures), nodes
                )
            if offsets is not None:
                offset = offset + self._function.gather_floats(
                    self._function.load_pointer(offsets), nodes
                )
            add_terms(self._evaluate_model(weight, exposure, offset))
            add_terms(self._evaluate_null_model(weight, exposure, offset))
            table = self._function.load_pointer(successors, _NODES.element)
            pending[0] = build_vector(
                builder, [builder.load(builder.gep(table, [n])) for n in nodes]
            )
            for pointer, item in zip(queue, pending, strict=True):
                builder.store(item, pointer)
            is_left = builder.icmp_unsigned(
                "!=", functools.reduce(builder.or_, pending), _NODES(None)
            )
            mask = builder.bitcast(is_left, ir.IntType(REGISTER_WIDTH))
            function.end_loop(body, builder.icmp_unsigned("!=", mask, mask.type(0)))
        return totals

"""The assignment of a design's terms to the groups of a kernel, for one part."""

import math
from collections import Counter
from collections.abc import Mapping
from dataclasses import dataclass
from typing import Any, NamedTuple

import numpy as np

from fewround.expressions.nodes import Expression
from fewround.kernels.fused.domains import BoundTerm, Terms, tabulate_terms
from fewround.kernels.fused.driver import MAXIMUM_SLOT_COUNT
from fewround.kernels.fused.inputs import OUTER, PartInputs
from fewround.kernels.fused.shape import (
    EXPECTED,
    OBSERVED,
    Argument,
    Codes,
    EntryList,
    Group,
    Shape,
    Value,
    list_tables,
    number_operands,
)
from fewround.model.design.design import Design, Term
from fewround.model.families.families import Family
from fewround.protocol.aggregate import FloatArray
from fewround.protocol.rows import Column
from fewround.segments.format import Part

# From this many variables of one narrow column on, a table by its code is faster than products.
_MINIMUM_TABULATED_COUNT = 3
_MAXIMUM_TABULATED_CODE_COUNT = 512
_MAXIMUM_MERGED_CODE_COUNT = 256  # of a group with several terms that are not in the part's groups
# Beyond these the plain kernel is as fast, and needs no compilation.
_MAXIMUM_VARIABLE_COUNT = 32
_MAXIMUM_GROUP_COUNT = 7
_MAXIMUM_CODE_COUNT = 2**12
_MAXIMUM_MOMENT_COUNT = 128  # in the tables of the groups and the pairs
_MAXIMUM_TABLE_SIZE = 2**21  # in floats, of all those tables
# A smaller part takes less time in the plain kernel than a compilation or a plan would.
MINIMUM_FUSED_SLOT_COUNT = 2**16


class SlotModel(NamedTuple):
    """The model of a run, without the inputs that the weights of the entries already include."""

    design: Design  # of its roles, only the types of the columns apply
    family: Family
    is_proportional: bool  # see `Shape`
    conditions: list[Expression]
    weights: list[Expression]
    response: Expression | None
    exposure: Expression | None
    offset: Expression | None


class NodeWeights(NamedTuple):
    table: FloatArray  # by node and class, in rows of `pad_width`
    class_count: int = 1
    entry_list: EntryList | None = None


@dataclass(frozen=True, slots=True)
class Plan:
    model: SlotModel
    shape: Shape  # of a whole round, with numbered operands
    operands: list[Any]
    constants: Mapping[str, Column]
    node_weights: FloatArray
    outer_terms: Terms  # by partition
    global_term_count: int  # the first of `outer_terms`, which are equal in all partitions
    group_terms: list[Terms]


class UnsupportedModelError(Exception):
    """The plain kernel must sum the part."""


def create_plan(
    model: SlotModel, part: Part, constants: Mapping[str, Column], weights: NodeWeights
) -> Plan | None:
    """Return None if the conditions of `model` exclude every slot."""
    if not MINIMUM_FUSED_SLOT_COUNT <= part.slot_count <= MAXIMUM_SLOT_COUNT:
        raise UnsupportedModelError
    design, inputs = model.design, PartInputs(model.design, part, constants)
    conditions = [inputs.create_condition(item) for item in model.conditions]
    if any(item is False for item in conditions):
        return None
    history_codes = [Codes("slot", item.itemsize, Argument(item)) for item in part.histories.codes]
    class_count, table = weights.class_count, weights.table
    if len(history_codes) == class_count == 1 and not weights.entry_list and (table[1:] == 1).all():
        _, size, array = history_codes.pop()  # only padding has the node 0
        conditions.append(Value("load", settings=(array, f"uint{8 * size}")))
    assignment = _Assignment(design, inputs)
    global_terms, outer_terms = assignment.pop_terms(None), assignment.pop_terms(OUTER)
    groups = sorted(assignment.create_groups(), key=lambda item: repr(item[0]))
    if len(groups) > _MAXIMUM_GROUP_COUNT:
        raise UnsupportedModelError
    response, offset = (
        None if item is None else inputs.create_number(item)
        for item in (model.response, model.offset)
    )
    exposure = None if model.exposure is None else inputs.create_exact_number(model.exposure)
    shape = Shape(
        model.family.name,
        model.family.link,
        Argument(float(model.family.parameter)),
        model.is_proportional,
        len(part.inner_groups),
        tuple(history_codes),
        class_count,
        weights.entry_list,
        tuple(item for item in conditions if isinstance(item, Value)),
        tuple(map(inputs.create_exact_number, model.weights)),
        response,
        exposure,
        offset,
        assignment.variables,
        tuple(group for group, _ in groups),
        (EXPECTED,)
        if model.is_proportional
        else (OBSERVED, EXPECTED)[: 2 - model.family.is_canonical],
    )
    shape, operands = number_operands(shape)
    group_terms = [terms for _, terms in groups]
    size = sum(map(math.prod, list_table_shapes(shape, group_terms)))
    moment_count = sum(len(item.moments) for item in list_tables(shape))
    if size > _MAXIMUM_TABLE_SIZE or moment_count > _MAXIMUM_MOMENT_COUNT:
        raise UnsupportedModelError
    return Plan(
        model,
        shape,
        operands,
        constants,
        table,
        tabulate_terms(design, len(part.partition_codes), global_terms + outer_terms),
        len(global_terms),
        group_terms,
    )


def list_table_shapes(shape: Shape, group_terms: list[Terms]) -> list[tuple[int, ...]]:
    return [
        (*(len(group_terms[index].values) for index in table.group_indices), table.width)
        for table in list_tables(shape)
    ]


class _Assignment:
    """A term goes to the codes that determine its factors, and its variable if possible.

    Any other term is *derived*: its group computes a code from the levels of its factors.
    """

    def __init__(self, design: Design, inputs: PartInputs) -> None:
        self._design, self._inputs = design, inputs
        indices = {term.variable_index for term in design.terms if term.variable_index is not None}
        self._variable_codes = {
            index: inputs.find_codes(design.variables[index].expression) for index in indices
        }
        counts = Counter(next(iter(c)) for c in self._variable_codes.values() if len(c) == 1)
        self._usable_codes = {
            codes
            for codes, domain in inputs.domains.items()
            if codes is None
            or codes.level != "slot"
            or (
                counts[codes] >= _MINIMUM_TABULATED_COUNT
                and domain.code_count <= _MAXIMUM_TABULATED_CODE_COUNT
            )
        }
        self._terms: dict[Codes | None, list[tuple[Term, Any]]] = {}  # with a tabulated variable
        self._derived_terms: list[tuple[Term, Any]] = []
        for term in design.terms:
            self._assign_term(term)
        items = [*self._derived_terms, *(item for items in self._terms.values() for item in items)]
        used = dict.fromkeys(term.variable_index for term, values in items if values is None)
        if len(used) > _MAXIMUM_VARIABLE_COUNT:
            raise UnsupportedModelError
        values = {index: inputs.create_variable(index) for index in used if index is not None}
        order = sorted(values, key=lambda index: repr(values[index]))
        self.variables = tuple(values[index] for index in order)
        self._numbers: dict[int | None, int] = {index: n for n, index in enumerate(order, 1)}

    def _assign_term(self, term: Term) -> None:
        levels = list(map(self._inputs.get_levels, term.factor_indices))
        owners = {item.codes for item in levels} - {None}
        values: Any = 1.0
        if (index := term.variable_index) is not None:
            codes, values = self._variable_codes[index], None
            is_determined = len(owners | codes) <= 1 and codes <= self._usable_codes - {None}
            if (is_determined or not codes) and (table := self._inputs.tabulate_variable(index)):
                owners, values = owners | codes, table[1]
        if len(owners) <= 1 and owners <= self._usable_codes:
            self._terms.setdefault(next(iter(owners), None), []).append((term, values))
        else:
            self._derived_terms.append((term, values))

    def _bind_term(self, term: Term, values: Any, levels: Mapping[int, Any]) -> BoundTerm:
        tables = [levels.get(i, self._inputs.get_levels(i).table) for i in term.factor_indices]
        if values is None:
            return BoundTerm(term, tables, 1.0, self._numbers[term.variable_index])
        return BoundTerm(term, tables, values, 0)

    def pop_terms(self, codes: Codes | None) -> list[BoundTerm]:
        return [self._bind_term(*item, {}) for item in self._terms.pop(codes, [])]

    def create_groups(self) -> list[tuple[Group, Terms]]:
        groups = []
        for codes in list(filter(None, self._terms)):
            code_count = self._inputs.domains[codes].code_count
            groups.append(self._create_group([(codes, None)], code_count, self.pop_terms(codes)))
        return groups + [self._derive_group(*item) for item in self._merge_derived_terms()]

    def _create_group(
        self, addends: list[tuple[Codes, Any]], code_count: int, terms: list[BoundTerm]
    ) -> tuple[Group, Terms]:
        variables = tuple(sorted({term.variable for term in terms}))
        group = Group(tuple(sorted(addends, key=repr)), Argument(code_count), variables)
        return group, tabulate_terms(self._design, code_count, terms)

    def _count_levels(self, factor_index: int) -> int:
        """It includes the level of unknown labels, if a slot may have it."""
        table = self._inputs.get_levels(factor_index).table
        return (
            len(self._design.factors[factor_index].levels) + 1
            if table is None
            else int(table.max()) + 1
        )

    def _merge_derived_terms(self) -> list[tuple[list[int], list[tuple[Term, Any]]]]:
        """Return the factors and the terms of each group."""

        def list_factors(term: Term) -> set[int]:
            return {i for i in term.factor_indices if self._inputs.get_levels(i).codes}

        def count_codes(factors: set[int]) -> int:
            return math.prod(map(self._count_levels, factors))

        def varies_in_cell(factors: set[int]) -> bool:
            all_codes = (self._inputs.get_levels(index).codes for index in factors)
            return any(codes and codes.level == "slot" for codes in all_codes)

        groups: list[tuple[set[int], list[tuple[Term, Any]]]] = []
        for item in sorted(
            self._derived_terms, key=lambda item: -count_codes(list_factors(item[0]))
        ):
            factors = list_factors(item[0])
            for others, terms in groups:
                is_small = count_codes(factors | others) <= _MAXIMUM_MERGED_CODE_COUNT
                if factors <= others or (
                    is_small and varies_in_cell(factors) == varies_in_cell(others)
                ):
                    others |= factors
                    terms.append(item)
                    break
            else:
                groups.append((factors, [item]))
        return [(sorted(factors), terms) for factors, terms in groups]

    def _derive_group(
        self, factors: list[int], terms: list[tuple[Term, Any]]
    ) -> tuple[Group, Terms]:
        counts = list(map(self._count_levels, factors))
        if (stride := (code_count := math.prod(counts))) > _MAXIMUM_CODE_COUNT:
            raise UnsupportedModelError
        tables: dict[Codes, Any] = {}
        for factor_index, count in zip(factors, counts, strict=True):
            stride //= count
            codes, table = self._inputs.get_levels(factor_index)
            assert codes is not None
            table = np.arange(count) if table is None else table.astype(np.intp)
            tables[codes] = tables.get(codes, 0) + table * stride
        addends = [(codes, Argument(table.astype(np.uint16))) for codes, table in tables.items()]
        levels = dict(zip(factors, np.indices(counts).reshape(len(counts), -1), strict=True))
        return self._create_group(addends, code_count, [self._bind_term(*t, levels) for t in terms])

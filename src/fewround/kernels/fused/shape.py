"""What a fused kernel computes. Models with equal shapes share one compiled kernel.

A shape has no data and no number of the model: each is an *operand*, which is one word of the
kernel's arguments. `number_operands` replaces the operands of a shape by their positions.

A kernel sums *moments*: a row's term of the loss times at most two variables. A *group* is a set of
terms whose columns are a function of one code, times a variable. It has a table of moments by code,
and so has each pair of groups. The terms of the outer group use the sums of each partition.
"""

import functools
import itertools
from dataclasses import dataclass
from typing import Any, Literal, NamedTuple

Operand = Any  # an `Argument`, or its position after `number_operands`
# The name of the loss's term, and two variables in descending order. Variable 0 is the constant 1.
Moment = tuple[str, int, int]

SCORE, OBSERVED, EXPECTED, DEVIANCE, PEARSON = ROW_TERMS = (
    "score",
    "observed",
    "expected",
    "deviance",
    "pearson",
)
NULL_TERMS = ("null_score", "null_observed", "null_deviance")
# It replaces `NULL_TERMS` where they are multiples of it.
NULL_WEIGHT = "null_weight"


@dataclass(frozen=True, slots=True, eq=False)
class Argument:
    """A float, an integer, or an array whose address the kernel gets."""

    content: Any

    def __repr__(self) -> str:
        return "?"  # so that sorting by `repr` orders values by their structure


class Codes(NamedTuple):
    """An unsigned integer of each partition, cell or slot."""

    level: Literal["outer", "inner", "slot"]
    index_or_size: int = 0  # of an inner group; in bytes for a slot
    array: Operand = None  # of a slot


class Value(NamedTuple):
    """A float of each slot. See `values.py` for the operators and their settings."""

    operator: str
    arguments: tuple["Value", ...] = ()
    settings: tuple[Any, ...] = ()


class Group(NamedTuple):
    # The group's code is the sum of `table[codes]`, or of the codes themselves without a table.
    addends: tuple[tuple[Codes, Operand], ...]
    code_count: Operand
    variables: tuple[int, ...]  # that its terms multiply

    @property
    def varies_in_cell(self) -> bool:
        return any(codes.level == "slot" for codes, _ in self.addends)


class EntryList(NamedTuple):
    """Arrays by the items of `EntryLists`, which follow the nodes in the table of their weights."""

    successors: Operand
    exposures: Operand  # factors of the slot's exposure, or None
    offsets: Operand  # likewise addends


class Shape(NamedTuple):
    family: str
    link: str
    parameter: Operand
    # True if every term is a constant multiple of `EXPECTED`, which is then the only one summed.
    is_proportional: bool
    inner_group_count: int  # of the part
    history_codes: tuple[Codes, ...]  # none if every slot has the weight 1, or a false condition
    class_count: int  # a node has a weight for each class of entries, and a class has an effect
    entry_list: EntryList | None  # excludes several classes
    conditions: tuple[Value, ...]  # a slot adds nothing where one of them is zero
    weights: tuple[Value, ...]  # factors of the history's weight
    response: Value | None  # None is zero
    exposure: Value | None
    offset: Value | None
    variables: tuple[Value, ...]  # from variable 1 on
    groups: tuple[Group, ...]
    information_terms: tuple[str, ...] = ()  # none for the score alone
    has_null_model: bool = False

    def list_values(self) -> list[Value]:
        """Return the inputs and all of their arguments."""
        roles = filter(None, (self.response, self.exposure, self.offset))
        values = [*self.conditions, *self.weights, *roles, *self.variables]
        for value in values:  # it grows
            values += value.arguments
        return values

    @property
    def score_term(self) -> str:
        return EXPECTED if self.is_proportional else SCORE

    def list_class_terms(self, term: str) -> list[str]:
        """Return the names of the classes' shares of `term`, if there are several."""
        return [f"{term} {index}" for index in range(self.class_count)] * (self.class_count > 1)

    @property
    def has_null_weight(self) -> bool:
        return self.is_proportional or not (
            self.response or self.exposure or self.offset or self.entry_list
        )


class Table(NamedTuple):
    group_indices: tuple[int, ...]  # one or two; a pair's table has a row for each code of both
    moments: tuple[Moment, ...]

    @property
    def width(self) -> int:
        return pad_width(len(self.moments))


def pad_width(count: int) -> int:
    """Return the length of a row of `count` floats: whole cache lines, then a power of two."""
    line_count, remainder = divmod(count, 8)
    return 8 * line_count + (remainder and 1 << (remainder - 1).bit_length())


def create_moment(term: str, first: int = 0, second: int = 0) -> Moment:
    return term, max(first, second), min(first, second)


@functools.lru_cache(maxsize=256)
def list_tables(shape: Shape) -> tuple[Table, ...]:
    """Return the table of each group, and then those of the pairs."""
    tables = [
        Table((index,), _list_group_moments(shape, group.variables))
        for index, group in enumerate(shape.groups)
    ]
    for pair in itertools.combinations(range(len(shape.groups)), 2):
        left, right = (shape.groups[index].variables for index in pair)
        if moments := _list_products(shape.information_terms, left, right):
            tables.append(Table(pair, tuple(dict.fromkeys(moments))))
    return tuple(tables)


@functools.lru_cache(maxsize=256)
def list_outer_moments(shape: Shape) -> tuple[Moment, ...]:
    """Return the moments that are summed for each partition."""
    totals = shape.list_class_terms(shape.score_term)
    if shape.information_terms and not shape.is_proportional:
        totals += [DEVIANCE, PEARSON]
    if shape.has_null_model:
        totals += [NULL_WEIGHT] if shape.has_null_weight else NULL_TERMS
    moments = _list_group_moments(shape, tuple(range(len(shape.variables) + 1)))
    return tuple(dict.fromkeys([*moments, *map(create_moment, totals)]))


def _list_group_moments(shape: Shape, variables: tuple[int, ...]) -> tuple[Moment, ...]:
    moments = _list_products(shape.information_terms, variables, range(len(shape.variables) + 1))
    moments += _list_products([shape.score_term], variables, [0])
    for term in shape.information_terms:
        moments += _list_products(shape.list_class_terms(term), variables, [0])
    return tuple(dict.fromkeys(moments))


def _list_products(terms: Any, left: Any, right: Any) -> list[Moment]:
    return list(itertools.starmap(create_moment, itertools.product(terms, left, right)))


def number_operands(shape: Shape) -> tuple[Shape, list[Any]]:
    """Return `shape` with the position of each `Argument`, and the contents in that order."""
    positions: dict[Argument, int] = {}
    return _replace_arguments(shape, positions), [argument.content for argument in positions]


def _replace_arguments(node: Any, positions: dict[Argument, int]) -> Any:
    """A recursive closure would be a reference cycle, which keeps the arguments' arrays."""
    if isinstance(node, Argument):
        return positions.setdefault(node, len(positions))
    if not isinstance(node, tuple):
        return node
    items = [_replace_arguments(item, positions) for item in node]
    return tuple(items) if type(node) is tuple else type(node)(*items)

"""Treatment coding: which columns each term has, in the order and with the names of `formulaic`."""

import itertools
import math
from collections import Counter
from collections.abc import Container, Iterator, Mapping, Sequence
from dataclasses import dataclass

from fewround.errors import RefusalError, abbreviate_names
from fewround.limits import MAXIMUM_PARAMETER_COUNT
from fewround.model.design.design import Factor
from fewround.model.formula.parser import FormulaTerm

# The operands of a group of columns in the term's order, with whether each omits its reference.
_Coding = dict[str, bool]


@dataclass(frozen=True, slots=True)
class CodedTerm:
    """A `Term` whose variable is still a list of (operand's name, index of its column)."""

    name: str
    factor_indices: tuple[int, ...]
    is_reduced: tuple[bool, ...]
    numeric_columns: tuple[tuple[str, int], ...]
    parameter_indices: list[int]
    source: FormulaTerm


def code_terms(
    terms: Sequence[FormulaTerm],
    factors: Sequence[Factor],
    column_names: Mapping[str, Sequence[str]],
    complete_bases: Container[str],
    wide_names: Container[str] = (),
) -> tuple[list[CodedTerm], list[str]]:
    """Return the coded terms and parameter names. `column_names` has each numeric operand's.

    The columns of `complete_bases` add up to 1, so they are reduced like a factor's levels. The
    terms of `wide_names` follow the others.
    """
    factor_indices = {factor.name: index for index, factor in enumerate(factors)}
    coded_terms: list[CodedTerm] = []
    parameter_names: list[str] = []
    codings = _list_codings(terms, factors, column_names, complete_bases)
    for term, coding in sorted(codings, key=lambda pair: pair[0].name in wide_names):
        if term.name in wide_names:
            index, omits_reference = factor_indices[term.name], coding[term.name]
            cells = [-1] * len(factors[index].levels)
            for level_index, name in _list_indicators(factors[index], omits_reference):
                cells[level_index] = len(parameter_names)
                parameter_names.append(name)
            coded_terms.append(CodedTerm(term.name, (index,), (omits_reference,), (), cells, term))
            continue
        choices = [
            _list_indicators(factors[factor_indices[name]], is_reduced)
            if name in factor_indices
            else list(enumerate(column_names[name]))[is_reduced:]
            for name, is_reduced in coding.items()
        ]
        if len(parameter_names) + math.prod(map(len, choices)) > MAXIMUM_PARAMETER_COUNT:
            message = (
                f"With the term {term.name}, the model has more than {MAXIMUM_PARAMETER_COUNT}"
                " parameters. Remove an interaction, or combine levels with group() or cut()."
            )
            raise RefusalError("limit_exceeded", message, [term.name])
        indices = {name: factor_indices[name] for name in coding if name in factor_indices}
        sizes = {name: len(factors[index].levels) for name, index in indices.items()}
        by_columns: dict[tuple[tuple[str, int], ...], CodedTerm] = {}
        for reversed_choice in itertools.product(*reversed(choices)):  # the first varies fastest
            choice = dict(zip(coding, reversed(reversed_choice), strict=True))
            columns = tuple((name, choice[name][0]) for name in coding if name not in indices)
            if columns not in by_columns:
                is_reduced = tuple(coding[name] for name in indices)
                cells = [-1] * math.prod(sizes.values())
                by_columns[columns] = CodedTerm(
                    term.name, tuple(indices.values()), is_reduced, columns, cells, term
                )
            cell = 0
            for name, size in sizes.items():
                cell = cell * size + choice[name][0]
            by_columns[columns].parameter_indices[cell] = len(parameter_names)
            parameter_names.append(":".join(text for _, text in choice.values()) or "Intercept")
        coded_terms += by_columns.values()
    if repeated := [name for name, count in Counter(parameter_names).items() if count > 1]:
        message = (
            f"Two coefficients would have the name {abbreviate_names(repeated)}."
            " Write the column as Q('name'), or choose distinct labels."
        )
        raise RefusalError("invalid_model", message, repeated)
    return coded_terms, parameter_names


def count_columns(
    terms: Sequence[FormulaTerm],
    factors: Sequence[Factor],
    column_names: Mapping[str, Sequence[str]],
    complete_bases: Container[str],
) -> Counter[str]:
    """Return the number of parameters that `code_terms` would give each term, by its name."""
    sizes = {name: len(names) for name, names in column_names.items()}
    sizes |= {factor.name: len(factor.levels) for factor in factors}
    counts = Counter[str]()
    for term, coding in _list_codings(terms, factors, column_names, complete_bases):
        counts[term.name] += math.prod(
            sizes[name] - is_reduced for name, is_reduced in coding.items()
        )
    return counts


def _list_codings(
    terms: Sequence[FormulaTerm],
    factors: Sequence[Factor],
    column_names: Mapping[str, Sequence[str]],
    complete_bases: Container[str],
) -> Iterator[tuple[FormulaTerm, _Coding]]:
    names = {factor.name for factor in factors}
    return _reduce_rank(terms, names | {name for name in column_names if name in complete_bases})


def _list_indicators(factor: Factor, is_reduced: bool) -> list[tuple[int, str]]:
    return [
        (index, f"{factor.name}[{'T.' if is_reduced else ''}{level}]")
        for index, level in enumerate(factor.levels)
        if not (is_reduced and index == factor.reference_index)
    ]


def _reduce_rank(
    terms: Sequence[FormulaTerm], reducible: Container[str]
) -> Iterator[tuple[FormulaTerm, _Coding]]:
    """Yield groups of columns that span what each term adds to the earlier terms.

    A term spans one subspace for each subset of its factors, in reduced coding. A term with
    credibility has all its cells, and takes nothing from the others.
    """
    spanned: set[frozenset[str]] = set()
    for term in terms:
        names = [component.name for component in term.components]
        if term.credibility is not None:
            yield term, dict.fromkeys(names, False)
            continue
        choices = [(name, None) if name in reducible else (name,) for name in names]
        subspaces = [
            {name: name in reducible for name in subset if name is not None}
            for subset in itertools.product(*choices)
        ]
        added = [subspace for subspace in subspaces if frozenset(subspace) not in spanned]
        spanned.update(map(frozenset, added))
        for coding in _combine_codings(added):
            yield term, coding


def _combine_codings(codings: list[_Coding]) -> list[_Coding]:
    """Replace each pair `rest` and `rest:reduced factor` by `rest:full factor`, smallest first."""
    combined: list[_Coding] = []
    for coding in sorted(codings, key=len):
        for rest in combined:
            added = coding.items() - rest.items()
            if len(coding) == len(rest) + 1 and len(added) == 1:
                ((name, is_reduced),) = added
                if is_reduced:
                    others = [other for other in combined if other is not rest]
                    combined = _combine_codings([*others, coding | {name: False}])
                    break
        else:
            combined.append(coding)
    return combined

"""The parameters of a wide model: the dense ones, and then those of one or two blocks of levels.

Workers know one effect for each level of a block's factor. That effect is the sum of the block's
terms: the factor's own, and those of its parents and of its graph.
"""

from collections.abc import Iterator
from dataclasses import dataclass

import numpy as np
from msgspec import structs
from scipy import sparse

from fewround.errors import RefusalError, abbreviate_names
from fewround.model.design.design import Design, Factor, Input, Term
from fewround.model.design.wide_terms import DesignSplit, IndexArray
from fewround.model.formula.parser import Component
from fewround.passes.binding.levels import InputQuery
from fewround.passes.wide.level_counts import LevelCounts, LevelCountsRequest
from fewround.programs.binding.column_statistics import summarize_inputs
from fewround.programs.binding.levels import create_observed_factor, match_saved_forms
from fewround.programs.wide.level_priors import LevelPrior, create_level_prior
from fewround.programs.wide.level_solver import SparseMatrix
from fewround.properties import cached_property
from fewround.protocol.aggregate import FloatArray, Label
from fewround.protocol.exchange import Steps, run_exchange

_CELLS_PER_LEVEL = 2  # at most, after one search; a cell adds as much to a border as a level


@dataclass(frozen=True)
class BlockTerm:
    term: Term
    factor: Factor
    parameters: slice  # in an estimate
    design_indices: IndexArray  # of those parameters in the design
    level_parameters: IndexArray  # of each level of the block: an offset in `parameters`, or -1
    prior: LevelPrior | None
    # A term without a prior is fitted against its largest level, which conditions its matrices
    # well. This is the index of the user's reference, which takes the parameter of that level.
    reference_index: int | None = None


@dataclass(frozen=True)
class Block:
    factor: Factor
    terms: tuple[BlockTerm, ...]
    row_counts: FloatArray  # of each level
    levels: slice  # among those of both blocks

    @property
    def parameters(self) -> slice:
        return slice(self.terms[0].parameters.start, self.terms[-1].parameters.stop)

    @cached_property
    def mapping(self) -> SparseMatrix:
        """From the block's parameters to the effects of its levels."""
        parts = []
        for item in self.terms:
            levels = np.flatnonzero(item.level_parameters >= 0)
            entries = np.ones(len(levels)), (levels, item.level_parameters[levels])
            parts.append(
                sparse.csr_array(entries, (len(self.row_counts), len(item.design_indices)))
            )
        return sparse.hstack(parts, "csr")

    @cached_property
    def constraints(self) -> FloatArray:
        """A column for each term whose parameters add up to 0 over some of its levels."""
        start, columns = self.parameters.start, []
        for item in self.terms:
            if item.prior and item.prior.centered is not None:
                columns.append(np.zeros(self.mapping.shape[1]))
                columns[-1][item.parameters.start - start + item.prior.centered] = 1.0
        return np.reshape(columns, (len(columns), self.mapping.shape[1])).T


@dataclass(frozen=True)
class WideStructure:
    split: DesignSplit
    blocks: tuple[Block, ...]
    cells: FloatArray  # the ascending keys of the cells that may be heavy
    constant: FloatArray  # the dense parameters that add 1 to every predictor

    @property
    def dense_count(self) -> int:
        return len(self.split.dense_indices)

    @property
    def size(self) -> int:
        return int(self.blocks[-1].parameters.stop)

    @cached_property
    def terms(self) -> list[BlockTerm]:
        return [item for block in self.blocks for item in block.terms]

    @cached_property
    def row_design(self) -> Design:
        """That of `LevelSumsRequest`."""
        dense = self.split.dense
        return structs.replace(dense, factors=(*dense.factors, *(b.factor for b in self.blocks)))

    @cached_property
    def design_indices(self) -> IndexArray:
        return np.concatenate([self.split.dense_indices, *(t.design_indices for t in self.terms)])

    def compute_effects(self, estimate: FloatArray) -> tuple[FloatArray, ...]:
        return tuple(block.mapping @ estimate[block.parameters] for block in self.blocks)

    def center_graphs(self, estimate: FloatArray) -> FloatArray:
        """Return the nearest estimate that meets the constraints, or that of each column.

        For a score, this removes the constraints' multipliers, which no solution depends on. Their
        rounding errors would make conjugate gradients diverge once the rest is far smaller.
        """
        estimate = estimate.copy()
        for item in self.terms:
            if item.prior and (indices := item.prior.centered) is not None:
                values = estimate[item.parameters]
                values[indices] -= values[indices].mean(axis=0)
        return estimate

    def list_reference_changes(self) -> Iterator[tuple[int, FloatArray]]:
        """Yield each i and v such that adding all v * estimate[i] swaps the references.

        The change is its own inverse.
        """
        for item in self.terms:
            if item.reference_index is not None:
                index, vector = item.parameters.start + item.reference_index, np.zeros(self.size)
                vector[: self.dense_count], vector[item.parameters] = self.constant, -1.0
                vector[index] = -2.0
                yield index, vector

    def convert_to_design(self, estimate: FloatArray) -> FloatArray:
        """Return the working parameters of the design."""
        converted = np.empty(self.size)
        converted[self.design_indices] = self.swap_references(estimate)
        return converted

    def convert_from_design(self, estimate: FloatArray) -> FloatArray:
        return self.swap_references(estimate[self.design_indices])

    def swap_references(self, estimate: FloatArray) -> FloatArray:
        """`estimate` may also be a matrix with a column for each."""
        changes = self.list_reference_changes()
        return sum((np.multiply.outer(item, estimate[index]) for index, item in changes), estimate)

    def swap_scores(self, scores: FloatArray) -> FloatArray:
        """Apply the transpose of `swap_references`."""
        swapped = scores.copy()
        for index, vector in self.list_reference_changes():
            swapped[index] += vector @ scores
        return swapped


def bind_structure(split: DesignSplit, constant: FloatArray) -> Steps[WideStructure]:
    """Count the rows of each level, and refuse levels that are not nested or have no estimate."""
    groups: dict[str, list[Term]] = {}
    for term in sorted(split.wide_terms, key=lambda term: not _is_first(term)):
        groups.setdefault(term.wide.group if term.wide else "", []).append(term)
    terms = [term for group in groups.values() for term in group]
    factors = tuple(split.design.factors[term.factor_indices[0]] for term in terms)
    indices = iter(range(len(terms)))
    block_indices = tuple(tuple(next(indices) for _ in group) for group in groups.values())
    result, counted = yield from _count_nested_levels(split.dense, factors, block_indices)
    blocks: list[Block] = []
    start = len(split.dense_indices)
    for counts, (first, *others) in zip(result.counts, block_indices, strict=True):
        items = []
        for index in (first, *others):
            levels = np.arange(len(counts[0]))
            levels[len(factors[first].levels) :] = factors[first].fallback_index or 0
            parents = np.where(counts[0] > 0, levels, -1)
            if index != first:
                parents = _find_parents(counted[first], factors[index], result.parents[str(index)])
            item = _create_term(split.design, terms[index], factors[index], parents, counts, start)
            items.append(item)
            start = item.parameters.stop
        offset = blocks[0].levels.stop if blocks else 0
        span = slice(offset, offset + len(counts[0]))
        blocks.append(Block(counted[first], tuple(items), counts[0], span))
    cells = np.sort(np.array(list(result.cells), np.float64))
    return WideStructure(split, tuple(blocks), cells, constant)


def _count_nested_levels(
    dense: Design, factors: tuple[Factor, ...], blocks: tuple[tuple[int, ...], ...]
) -> Steps[tuple[LevelCounts, list[Factor]]]:
    """Return the counts, and the factors whose levels they have.

    If a fallback has rows of several parents, its block has a level for each label that it takes.
    """
    design, counted = structs.replace(dense, factors=factors, variables=(), terms=()), list(factors)
    result = yield from _count_levels(LevelCountsRequest(design, blocks))
    for first, *others in blocks:
        fallback_index = factors[first].fallback_index
        levels = (
            [int(str(pair)) // len(factors[index].levels) for pair in result.parents[str(index)]]
            for index in (others if fallback_index is not None else ())
        )
        if any(item.count(fallback_index or 0) > 1 for item in levels):
            counted[first] = yield from _separate_fallback(dense, factors[first])
    if counted != list(factors):
        design = structs.replace(design, factors=tuple(counted))
        result = yield from _count_levels(LevelCountsRequest(design, blocks))
    return result, counted


def _separate_fallback(dense: Design, factor: Factor) -> Steps[Factor]:
    """Return `factor` with a further level for each label of the rows that takes its fallback."""
    item, missing_label = Input(factor.name, factor.expression), factor.missing_label
    query = InputQuery(item, "factor", missing_label is not None)
    statistics = yield from summarize_inputs(dense.specification, dense.roles, [query])
    component = Component(name=factor.name, expression=item.expression, missing_label=missing_label)
    observed = create_observed_factor(component, statistics.factors[factor.name])
    labels = dict.fromkeys((*factor.levels, *match_saved_forms(observed, factor).levels))
    return structs.replace(factor, levels=tuple(labels))


def _count_levels(request: LevelCountsRequest) -> Steps[LevelCounts]:
    """One policy's months can make a cell heavy on its worker, and such cells add up."""
    result = yield from run_exchange("level_counts", request)
    row_counts = tuple(counts[0] for counts in result.counts)
    if len(result.cells) <= _CELLS_PER_LEVEL * sum(map(len, row_counts)):
        return result
    request = structs.replace(request, pooled_row_counts=row_counts)
    return (yield from run_exchange("level_counts", request))


def _is_first(term: Term) -> bool:
    return term.wide is not None and term.wide.group == term.name


def _find_parents(child: Factor, parent: Factor, pairs: set[Label]) -> IndexArray:
    """Return the level of `parent` for each level of `child`, or -1 for one without rows."""
    levels, parents = np.divmod(np.sort(np.array(list(pairs), np.int64)), len(parent.levels))
    if len(repeated := np.flatnonzero(np.diff(levels) == 0)):
        index = repeated[0]
        first, second = (parent.levels[key] for key in parents[index : index + 2])
        message = (
            f"The level {child.levels[levels[index]]!r} of {child.name} has rows in both {first!r}"
            f" and {second!r} of {parent.name}, so it is not nested in that factor. Correct the"
            " rows, or give each factor a term of its own, without within=."
        )
        raise RefusalError("invalid_value", message, [child.name, parent.name])
    indices = np.full(len(child.levels), -1, np.intp)
    indices[levels] = parents
    return indices


def _create_term(
    design: Design, term: Term, factor: Factor, parents: IndexArray, counts: FloatArray, start: int
) -> BlockTerm:
    """`parents` and `counts` are by level of the block."""
    has_rows, size = parents >= 0, len(factor.levels)
    totals = np.array(
        [np.bincount(parents[has_rows], row[has_rows], size) for row in counts], float
    )
    indices = np.array(term.parameter_indices, np.intp)
    design_indices, offsets = indices[indices >= 0], np.cumsum(indices >= 0) - 1
    prior, reference_index = create_level_prior(design, term, totals[0]), None
    if prior is None:
        _check_levels(factor, totals)
        reference, largest = int(indices.argmin()), int(totals[1:].min(axis=0).argmax())
        if largest != reference:
            offsets[reference] = reference_index = int(offsets[largest])
        offsets[largest] = -1
    level_parameters = np.where(has_rows, offsets[parents], -1)
    parameters = slice(start, start + len(design_indices))
    return BlockTerm(
        term, factor, parameters, design_indices, level_parameters, prior, reference_index
    )


def _check_levels(factor: Factor, totals: FloatArray) -> None:
    """Refuse the levels of an unshrunk `factor` whose responses are all at one boundary."""
    if not len(indices := np.flatnonzero(np.min(totals, axis=0) == 0)):
        return
    names = [f"{factor.name}[{factor.levels[index]}]" for index in indices[:100]]
    boundary = "0, or every response is 1," if len(totals) > 2 else "0"
    message = (
        f"Every response is {boundary} in {len(indices):,} of the levels of {factor.name}, so they"
        f" have no finite estimate: {abbreviate_names(names)}. Shrink the factor, as in"
        " C(postcode, credibility=auto)."
    )
    raise RefusalError("separation", message, names)

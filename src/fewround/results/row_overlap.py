"""How many rows of an evaluation were fitted, from the two results' manifests and conditions."""

from fewround.expressions.conditions import are_disjoint, split_conjunction
from fewround.expressions.nodes import Expression
from fewround.model.design.saved import load_model
from fewround.model.design.upgrade.rewriter import inherit_condition
from fewround.model.formula.parser import parse_where
from fewround.protocol.results import EvaluationResult, FitResult
from fewround.protocol.specification import join_conditions


def has_same_files(fit: FitResult, evaluation: EvaluationResult) -> bool:
    first, second = fit.manifest, evaluation.manifest
    is_same_snapshot = (first.dataset, first.snapshot) == (second.dataset, second.snapshot)
    return is_same_snapshot and first.may_share_rows(second)


def count_fitted_rows(fit: FitResult, evaluation: EvaluationResult) -> tuple[int, int]:
    """Return bounds on the evaluated rows that were fitted, in the files that both results have."""
    if not fit.manifest.may_share_rows(evaluation.manifest):
        return 0, 0
    shared = maximum_shared = fit.manifest.snapshot_row_count
    if not has_same_files(fit, evaluation):
        block_ids = {block.id for block in fit.manifest.blocks}
        shared = sum(x.row_count for x in evaluation.manifest.blocks if x.id in block_ids)
        if not (fit.manifest.is_compact or evaluation.manifest.is_compact):
            maximum_shared = shared
    fitted, evaluated = list_conjuncts(fit, evaluation)
    if are_disjoint(fitted, evaluated):
        return 0, 0
    # The fewest rows that each result can have selected from the shared files.
    counts = [shared - (x.manifest.snapshot_row_count - x.row_count) for x in (fit, evaluation)]
    lower = max(
        0,
        sum(counts) - shared,
        counts[0] * (evaluated <= fitted),
        counts[1] * (fitted <= evaluated),
    )
    return lower, min(maximum_shared, fit.row_count, evaluation.row_count)


def list_conjuncts(fit: FitResult, evaluation: EvaluationResult) -> list[frozenset[Expression]]:
    """Return the conditions that all hold in the fitted rows, and those of the evaluated rows."""
    design, saved = load_model(fit)[0], fit.model
    model = design.specification
    # An evaluation of an earlier release has the texts that the fit had before its upgrade.
    upgraded = {
        saved.fitted_condition: model.fitted_condition,
        join_conditions(saved.where, saved.holdout): join_conditions(model.where, model.holdout),
    }
    where = upgraded.get(evaluation.where) or inherit_condition(evaluation.where, design)
    return [
        frozenset(split_conjunction(item.expression) if (item := parse_where(text, model)) else ())
        for text in (model.fitted_condition or None, where or None)
    ]

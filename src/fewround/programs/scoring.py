"""The program that scores a snapshot in place. See journal/scoring-in-place.md."""

from collections.abc import Sequence

import msgspec
from msgspec.structs import replace

from fewround.errors import RefusalError, describe_missing_column, suggest_match
from fewround.model.coverage import CoverageCounter, select_row_counts
from fewround.model.design.design import Design, Roles
from fewround.model.design.encoding import create_scoring_design
from fewround.model.design.saved import add_operand_ranges, load_model
from fewround.model.design.selection import ColumnPlan
from fewround.model.formula.parser import parse_where
from fewround.passes.review.description import SchemaRequest
from fewround.passes.scoring.output_columns import (
    NumberTraitsRequest,
    OutputColumn,
    choose_number_type,
)
from fewround.passes.scoring.scores import PublicationRequest, Scores, ScoresRequest
from fewround.passes.segment_hints import list_expressions
from fewround.programs.binding.column_types import bind_column_types, bind_plan_types
from fewround.protocol.api import ScoringSubmission
from fewround.protocol.exchange import Program, Steps, run_exchange
from fewround.protocol.outputs import OutputFile, ScoringResult, WorkerOutput
from fewround.protocol.results import Manifest, create_manifest
from fewround.protocol.saved_fits import SavedFit

MAXIMUM_ATTEMPT_COUNT = 10


def score_snapshot(fit: SavedFit, submission: ScoringSubmission) -> Program:
    design, coefficients = load_model(fit)
    design = create_scoring_design(add_operand_ranges(design, fit))
    plan = ColumnPlan(design.roles, list_expressions(design))
    roles, _ = yield from bind_column_types(design.roles, plan.names, plan.find_ordered_names())
    design = replace(design, roles=roles)
    where = parse_where(submission.where, design.specification)
    selection, _ = yield from bind_plan_types(ColumnPlan(Roles(where=where), ()))
    columns = yield from _bind_output_columns(submission.keep, submission.column)
    for index in range(MAXIMUM_ATTEMPT_COUNT):
        request = ScoresRequest(design, coefficients, selection, columns, submission.column, index)
        scores = yield from run_exchange("predictions", request)
        if scores.binary_names:  # no footer shows whether a column's bytes are UTF-8
            columns = tuple(
                replace(x, is_binary=True) if x.name in scores.binary_names else x for x in columns
            )
            continue
        if not scores.row_count:
            raise RefusalError("invalid_model", f"`where` selects no row: {submission.where}")
        files = {
            worker: [msgspec.json.decode(str(x), type=OutputFile) for x in sorted(texts, key=str)]
            for worker, texts in sorted(scores.files.items())
        }
        assert sum(x.row_count for items in files.values() for x in items) == scores.row_count
        publication = yield from run_exchange("publication", PublicationRequest(files))
        if directories := publication.directories:
            outputs = [WorkerOutput(x, str(*directories[x]), items) for x, items in files.items()]
            names = [*(column.name for column in columns), submission.column]
            return _create_result(fit, submission, design, scores, names, outputs)
    message = (
        f"In each of {MAXIMUM_ATTEMPT_COUNT} attempts, a worker stopped answering or lost its files"
        " before they were published. Check the workers' logs and their output_directory."
    )
    raise RefusalError("unreachable_blocks", message, [submission.output_dataset])


def _bind_output_columns(
    names: Sequence[str], prediction_name: str
) -> Steps[tuple[OutputColumn, ...]]:
    """Without `names`, return every column that has a logical type."""
    profile = yield from run_exchange("columns", SchemaRequest(Roles(), ()))
    present = sorted(
        profile.positions, key=lambda x: (min(int(i or 0) for i in profile.positions[x]), x)
    )
    _, schema = yield from bind_column_types(Roles(), names or present)
    for name in names:
        if name not in schema:
            problem = describe_missing_column(name) + suggest_match(name, present)
            problem = f"Column {name!r} has no logical type." if name in present else problem
            raise RefusalError("invalid_model", problem, [name])
    names = [name for name in dict.fromkeys(names or present) if name in schema]
    if prediction_name.lower() in map(str.lower, names):
        message = f"The output would have two columns {prediction_name!r}. Pass --column NAME."
        raise RefusalError("invalid_model", message, [prediction_name])
    columns = [OutputColumn(name, schema[name].type) for name in names]
    if numbers := tuple(column for column in columns if column.type.kind == "number"):
        traits = (yield from run_exchange("number types", NumberTraitsRequest(numbers))).by_column
        columns = [
            replace(x, number_type=choose_number_type(traits.get(x.name, set()))) for x in columns
        ]
    return tuple(columns)


def _create_result(
    fit: SavedFit,
    submission: ScoringSubmission,
    design: Design,
    scores: Scores,
    columns: list[str],
    outputs: list[WorkerOutput],
) -> ScoringResult:
    pairs = zip(CoverageCounter(design).list_entries(), scores.uncovered_row_counts, strict=True)
    entries = [entry._replace(row_count=int(count)) for entry, count in pairs if count]
    return ScoringResult(
        manifest=create_manifest(Manifest),
        fit_job_id=fit.job_id,
        output_dataset=submission.output_dataset,
        where=submission.where,
        columns=columns,
        row_count=scores.row_count,
        prediction_total=scores.total,
        fallback_row_counts=dict(select_row_counts(entries, "fallback")),
        default_row_counts=dict(select_row_counts(entries, "default")),
        extrapolated_row_count=scores.extrapolated_row_count,
        extrapolated_row_counts=dict(select_row_counts(entries, "extrapolation")),
        outputs=outputs,
    )

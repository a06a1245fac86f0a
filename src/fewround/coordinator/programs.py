"""The statistical program of each kind of job, and one step of its execution."""

from collections import Counter, defaultdict
from collections.abc import Mapping, Sequence

from fewround.errors import ReasonCode, RefusalError, abbreviate_names
from fewround.programs.description import describe_dataset
from fewround.programs.fit import fit_model
from fewround.programs.metrics import evaluate_fit
from fewround.programs.recomputation import recompute_fit
from fewround.programs.refit import refit_model
from fewround.programs.term_tests import compute_term_changes
from fewround.protocol.aggregate import Aggregate, DataError, merge_aggregates
from fewround.protocol.api import (
    AnySubmission,
    DescriptionSubmission,
    EvaluationSubmission,
    FitSubmission,
    RefitSubmission,
    TermsSubmission,
)
from fewround.protocol.datasets import Block, Snapshot
from fewround.protocol.exchange import Exchange, Program
from fewround.protocol.results import Result
from fewround.protocol.saved_fits import SavedFit

# The code of a refusal with several kinds of error is the first of these that occurs.
_CODE_ORDER: tuple[ReasonCode, ...] = ("invalid_model", "limit_exceeded", "null_value")


def create_program(
    submission: AnySubmission, fits: Mapping[str, SavedFit], new_blocks: Sequence[Block] | None
) -> Program:
    """`fits` has each fit of `list_fit_references`. Only a refit reads `new_blocks`."""
    if isinstance(submission, FitSubmission):
        start, design_from = fits.get("start"), fits.get("design_from")
        return fit_model(submission.model, submission.options, start, design_from)
    if isinstance(submission, RefitSubmission):
        return refit_model(fits["fit"], new_blocks, submission.max_rate_change)
    if isinstance(submission, EvaluationSubmission):
        where, by, holdout = submission.where, submission.by, submission.holdout
        return evaluate_fit(fits["fit"], where, by, holdout, fits.get("severity"))
    if isinstance(submission, DescriptionSubmission):
        return describe_dataset(submission)
    if isinstance(submission, TermsSubmission):
        return compute_term_changes(fits["fit"], submission.add)
    return recompute_fit(submission.fit)


def resume_program(
    program: Program, aggregates: Sequence[Aggregate] | None, snapshot: Snapshot
) -> Exchange | Result:
    """Resume `program` with the sum of the packed `aggregates`, or start it if they are None."""
    try:
        if aggregates is None:
            return next(program)
        merged = merge_aggregates(aggregates)
        if merged.errors:
            raise _describe_data_errors(merged.errors, snapshot)
        return program.send(merged)
    except StopIteration as stop:
        result: Result = stop.value
        return result


def _describe_data_errors(errors: Sequence[DataError], snapshot: Snapshot) -> RefusalError:
    row_counts: defaultdict[str, Counter[str]] = defaultdict(Counter)  # by problem and path
    columns: defaultdict[str, dict[str, None]] = defaultdict(dict)
    for error in errors:
        counts = row_counts[error.problem]
        columns[error.problem][error.column] = None
        if (index := snapshot.block_indices.get(error.block_id)) is not None:
            counts[snapshot.blocks[index].path] += error.row_count
    lines = [
        _describe_problem(problem, list(columns[problem]), counts)
        for problem, counts in row_counts.items()
    ]
    codes = [error.code for error in errors]
    code = next((code for code in _CODE_ORDER if code in codes), codes[0])
    terms = [error.column for error in errors if error.column]
    terms += sorted(path for counts in row_counts.values() for path in counts)
    return RefusalError(code, "\n".join(lines), dict.fromkeys(terms))


def _describe_problem(problem: str, columns: Sequence[str], row_counts: Counter[str]) -> str:
    unnamed = [repr(column) for column in columns if column not in problem]
    text = f"{', '.join(unnamed)}: {problem}" if unnamed else problem
    locations = (
        f"{path} ({count:,} {'row' if count == 1 else 'rows'})" if count else path
        for path, count in sorted(row_counts.items())
    )
    return f"{text} Affected files: {abbreviate_names(locations)}." if row_counts else text

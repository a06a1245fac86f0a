"""What every runner of a program does, on a cluster or on a frame."""

import time
from collections import Counter, defaultdict
from collections.abc import Sequence
from typing import Any

from msgspec.structs import replace

from fewround import __version__
from fewround.errors import ReasonCode, RefusalError, abbreviate_names, describe_missing_column
from fewround.passes.binding.column_types import ColumnTypesRequest
from fewround.protocol.aggregate import Aggregate, DataError, merge_aggregates, pack_result
from fewround.protocol.datasets import Snapshot
from fewround.protocol.exchange import Exchange, Program
from fewround.protocol.results import Result

# The code of a refusal with several kinds of error is the first of these that occurs.
_CODE_ORDER: tuple[ReasonCode, ...] = ("invalid_model", "limit_exceeded", "null_value")
_MAXIMUM_LINE_COUNT = 100


def resume_program(
    program: Program,
    aggregates: Sequence[Aggregate] | None,
    snapshot: Snapshot,
    is_optional: bool = False,
) -> Exchange | Result:
    """Resume `program` with the sum of the packed `aggregates`, or start it if they are None.

    The snapshot's schema answers a request for column types. `is_optional` is that of the exchange.
    """
    merged = None if aggregates is None else merge_aggregates(aggregates)
    if merged and merged.errors and not is_optional:
        raise describe_data_errors(merged.errors, snapshot)
    try:
        step = next(program) if merged is None else program.send(merged)
        while (
            isinstance(step.request, ColumnTypesRequest)
            and step.request.uses_schema
            and snapshot.schema is not None
        ):
            step = program.send(
                pack_result(step.request.create_result_from_schema(snapshot.schema))
            )
        return step
    except StopIteration as stop:
        result: Result = stop.value
        return result


def complete_result(result: Result, job_id: str, snapshot: Snapshot, **fields: Any) -> Result:
    """Return a program's `result` with its job id, and `snapshot` and `fields` in its manifest."""
    manifest = replace(
        result.manifest,
        dataset=snapshot.dataset,
        snapshot=snapshot.id,
        snapshot_row_count=snapshot.row_count,
        finished_at=time.time(),
        version=__version__,
        **fields,
    )
    return replace(result, job_id=job_id, manifest=manifest)


def describe_data_errors(errors: Sequence[DataError], snapshot: Snapshot) -> RefusalError:
    row_counts: defaultdict[str, Counter[str]] = defaultdict(Counter)  # by problem and path
    columns: defaultdict[str, dict[str, None]] = defaultdict(dict)
    for error in errors:
        problem = _get_problem(error, snapshot)
        counts = row_counts[problem]
        columns[problem][error.column] = None
        if block := snapshot.get_block(error.block_id):
            counts[block.path] += error.row_count
    lines = [
        _describe_problem(problem, list(columns[problem]), counts)
        for problem, counts in row_counts.items()
    ]
    if len(lines) > _MAXIMUM_LINE_COUNT:  # such as other unknown keys in each file
        lines[_MAXIMUM_LINE_COUNT:] = [
            f"There are {len(lines) - _MAXIMUM_LINE_COUNT:,} more problems."
        ]
    codes = [error.code for error in errors]
    code = next((code for code in _CODE_ORDER if code in codes), codes[0])
    terms = [error.column for error in errors if error.column]
    terms += sorted(path for counts in row_counts.values() for path in counts)
    return RefusalError(code, "\n".join(lines), dict.fromkeys(terms))


def _get_problem(error: DataError, snapshot: Snapshot) -> str:
    """A worker cannot tell a misspelled column from one that only other files have."""
    is_missing = error.problem.startswith(describe_missing_column(error.column))
    if not (is_missing and error.column in (snapshot.schema or ())):
        return error.problem
    return (
        f"Column {error.column!r} is missing from some files, and is not read as null there. "
        "Rewrite those files, or exclude their rows with a `where` on another column."
    )


def _describe_problem(problem: str, columns: Sequence[str], row_counts: Counter[str]) -> str:
    unnamed = [repr(column) for column in columns if column not in problem]
    text = f"{', '.join(unnamed)}: {problem}" if unnamed else problem
    locations = (
        f"{path} ({count:,} {'row' if count == 1 else 'rows'})" if count else path
        for path, count in sorted(row_counts.items())
    )
    return f"{text} Affected files: {abbreviate_names(locations)}." if row_counts else text

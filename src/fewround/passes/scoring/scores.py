"""The pass that writes each selected row's prediction to the worker's output directory."""

from collections.abc import Callable, Iterator
from contextlib import contextmanager
from dataclasses import dataclass, field, replace
from pathlib import Path

import msgspec
import numpy as np
import pyarrow as pa

from fewround.columns.operations import select_rows
from fewround.model.coverage import CoverageCounter
from fewround.model.design.design import Design, Roles
from fewround.model.design.encoding import slice_batch
from fewround.model.design.selection import ColumnPlan, Selection
from fewround.model.scoring import Predictor
from fewround.passes.contract import ColumnRequest
from fewround.passes.scoring.output_columns import OutputColumn, create_float_array
from fewround.passes.scoring.part_writer import PartWriter
from fewround.passes.segment_hints import list_expressions
from fewround.protocol.aggregate import DataError, FloatArray, Label
from fewround.protocol.exchange import Request
from fewround.protocol.outputs import OutputFile
from fewround.protocol.rows import Batch

_MAXIMUM_ERROR_COUNT = 20  # of one core; each batch may have other unknown labels
_NOT_FINITE = (
    "The prediction is not finite. Check for values far outside the fitted range, or limit the term"
    " with clip() and fit again."
)


class OutputWriteError(Exception):
    """The output directory is full or not writable. The message quotes no row."""


@dataclass(slots=True)
class Scores:
    uncovered_row_counts: FloatArray  # by entry of `CoverageCounter.list_entries`
    extrapolated_row_count: int = 0
    row_count: int = 0
    total: float = 0.0
    files: dict[str, set[Label]] = field(default_factory=dict)  # by worker: JSON of `OutputFile`
    binary_names: set[Label] = field(default_factory=set)  # the job repeats the pass for them
    errors: list[DataError] = field(default_factory=list)


class ScoresRequest(ColumnRequest[Scores], frozen=True):
    """A worker runs the result of `bind_output`."""

    design: Design  # of `create_scoring_design`
    coefficients: FloatArray
    selection: Roles  # with only `where` and its column types
    columns: tuple[OutputColumn, ...]
    prediction_name: str
    attempt_index: int  # no saved reply of an earlier attempt, whose files are lost, answers it

    @property
    def is_divisible(self) -> bool:
        return True

    @property
    def uses_column_cache(self) -> bool:
        return False

    @property
    def has_next_task(self) -> bool:
        return False

    def create_result(self) -> Scores:
        return Scores(np.zeros(len(CoverageCounter(self.design).list_entries())))

    def list_columns(self) -> list[str]:
        names = ColumnPlan(self.design.roles, list_expressions(self.design)).names
        names += ColumnPlan(self.selection, ()).names
        return list(dict.fromkeys([*names, *(column.name for column in self.columns)]))

    def bind_output(self, worker: str, create_directory: Callable[[], Path]) -> "ScoresRequest":
        fields = msgspec.structs.asdict(self)
        return _StagedScoresRequest(**fields, worker=worker, create_directory=create_directory)


class _StagedScoresRequest(ScoresRequest, frozen=True):
    """It is no message, so only a worker's own configuration selects the directory."""

    worker: str
    create_directory: Callable[[], Path]

    @contextmanager
    def accumulate(self, result: Scores, row_count: int) -> Iterator[Callable[[Batch], None]]:
        fields = [column.create_field() for column in self.columns]
        schema = pa.schema([*fields, pa.field(self.prediction_name, pa.float64())])
        with _convert_write_errors():
            writer = PartWriter(self.create_directory(), schema)
        scorer = _BatchScorer(self, result, writer)
        try:
            yield scorer.add_batch
            if result.errors or result.binary_names:
                writer.delete_files()
                return
            with _convert_write_errors():
                writer.close()
        except BaseException:
            writer.delete_files()
            raise
        result.files[self.worker] = {msgspec.json.encode(file).decode() for file in writer.files}
        scorer.record_counts()


class _BatchScorer:
    def __init__(self, request: ScoresRequest, result: Scores, writer: PartWriter) -> None:
        self._request, self._result, self._writer = request, result, writer
        self._predictor = Predictor(request.design, request.coefficients)
        self._coverage = CoverageCounter(request.design, self._predictor.fallback_row_counts)
        self._plan = ColumnPlan(request.selection, ())

    def add_batch(self, batch: Batch) -> None:
        """After an error or a column that needs the binary type, rows are only checked."""
        if len(errors := self._result.errors) >= _MAXIMUM_ERROR_COUNT:
            return
        binary_names = self._result.binary_names
        binary_names.update(x.name for x in self._request.columns if x.needs_binary_type(batch))
        selection = Selection(batch, self._plan)
        errors += selection.errors
        if selection.errors or not selection.row_count:
            return
        if (indices := selection.row_indices) is not None:
            columns = {name: select_rows(x, indices) for name, x in batch.columns.items()}
            batch = replace(batch, row_count=len(indices), columns=columns, masks={})
        row_limit = self._predictor.encoder.row_limit or batch.row_count
        for part in slice_batch(batch, min(row_limit, self._writer.row_limit)):
            rows, new_errors = self._predictor.encoder.encode_batch(part)
            errors += new_errors
            if new_errors:
                continue
            means = self._predictor.compute_means(rows)
            if count := int(np.count_nonzero(~np.isfinite(means))):
                errors.append(DataError("invalid_value", "", _NOT_FINITE, part.block_id, count))
            if errors or binary_names:
                continue
            self._coverage.add_batch(part, rows)
            arrays = (column.create_array(part) for column in self._request.columns)
            with _convert_write_errors():
                self._writer.add_rows([*arrays, create_float_array(means)])
            self._result.row_count += part.row_count
            self._result.total += float(means.sum())

    def record_counts(self) -> None:
        self._result.uncovered_row_counts[:] = [x.row_count for x in self._coverage.list_entries()]
        self._result.extrapolated_row_count = self._coverage.extrapolated_row_count


@contextmanager
def _convert_write_errors() -> Iterator[None]:
    try:
        yield
    except OSError as error:
        cause = error.strerror or "an error of its disk"
        raise OutputWriteError(f"it cannot write to its output_directory ({cause})") from error


@dataclass(slots=True)
class Publication:
    directories: dict[str, set[Label]] = field(default_factory=dict)  # empty if files were lost


class PublicationRequest(Request[Publication], frozen=True):
    """The leader answers it, by committing these files of each worker as the job's output."""

    files: dict[str, list[OutputFile]]

    def create_result(self) -> Publication:
        return Publication()

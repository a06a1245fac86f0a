"""The card of a two-way table of actual against expected."""

import math

from fewround.protocol.results import TwoWayCell, TwoWayTable
from fewround.results.report.charts import format_number
from fewround.results.report.elements import Card, Matrix, MatrixCell, create_table
from fewround.results.summary_tables import SHORTENED_ROW_COUNT, tabulate_cells

_MAXIMUM_COLUMN_COUNT, _MAXIMUM_ROW_COUNT = 14, 200
# The lightest shade, and the darkest on which text is legible, which a ratio of 2 or 1/2 has.
_SHADE_RANGE = (0.12, 0.65)


def describe_two_way_table(table: TwoWayTable) -> Card:
    """Return a matrix with the shorter axis as its columns, or else the most distant cells."""
    labels = table.labels
    row_axis, column_axis = (0, 1) if len(labels[1]) <= len(labels[0]) else (1, 0)
    if (
        len(labels[column_axis]) > _MAXIMUM_COLUMN_COUNT
        or len(labels[row_axis]) > _MAXIMUM_ROW_COUNT
    ):
        cells = sorted(table.cells, key=lambda cell: -_measure_excess(cell))[:SHORTENED_ROW_COUNT]
        note = f"the {len(cells)} of {len(table.cells):,} cells whose intervals are furthest from 1"
        return Card(
            table.name, create_table(tabulate_cells(table.axes, cells)), note=note, is_wide=True
        )
    by_labels = {
        (x.labels[row_axis], x.labels[column_axis]): _describe_cell(x) for x in table.cells
    }
    matrix = Matrix(
        f"{table.axes[row_axis]} ↓ {table.axes[column_axis]} →",
        list(map(str, labels[column_axis])),
        [
            (str(row), [by_labels.get((row, column)) for column in labels[column_axis]])
            for row in labels[row_axis]
        ],
    )
    note = "actual / expected with its 95% interval; shaded where that excludes 1"
    return Card(table.name, matrix=matrix, note=note, is_wide=True)


def _measure_excess(cell: TwoWayCell) -> float:
    """Return the logarithm of the factor by which the cell's interval misses 1, or else <= 0."""
    if cell.ratio_lower is None or cell.ratio_upper is None:
        return -math.inf
    return math.log(max(cell.ratio_lower, 1 / max(cell.ratio_upper, 1e-300), 1e-300))


def _describe_cell(cell: TwoWayCell) -> MatrixCell:
    title = f"Actual {format_number(cell.actual)}, expected {format_number(cell.expected)}"
    if cell.ratio is None:
        return MatrixCell("–", "", title, 0.0)
    ends = [end for end in (cell.ratio_lower, cell.ratio_upper) if end is not None]
    shade = 0.0
    if _measure_excess(cell) > 0:
        distance = min(abs(math.log2(max(cell.ratio, 1e-300))), 1.0)
        shade = _SHADE_RANGE[0] + distance * (_SHADE_RANGE[1] - _SHADE_RANGE[0])
    detail = "–".join(map(_format_ratio, ends))
    return MatrixCell(
        _format_ratio(cell.ratio), detail, title, round(math.copysign(shade, cell.ratio - 1), 2)
    )


def _format_ratio(value: float) -> str:
    return format(value, ".2f" if abs(value) < 10 else ".3g")

"""A plain dense fit of all rows on one machine, as a check of the cluster's answer.

It shares no code with the estimator: pyarrow reads the files, and each column of the model
matrix is built from its coefficient's name, such as `C(area)[T.B]:vehicle_age`.
"""

import re
from collections.abc import Callable, Mapping, Sequence
from concurrent.futures import ThreadPoolExecutor
from pathlib import Path
from typing import Any

import numpy as np
import pyarrow as pa
import pyarrow.dataset
from msgspec import Struct
from numpy.typing import NDArray
from threadpoolctl import threadpool_limits

from fewround.protocol.aggregate import FloatArray

# Maps the linear predictor to the mean, its derivative and the variance function.
Moments = Callable[[FloatArray], tuple[FloatArray, FloatArray, FloatArray]]
# The values of a column, and the code of the level for which it is an indicator, if any.
Multiplier = tuple[NDArray[Any], int | None]

CHUNK_ROW_COUNT = 2**16  # shorter NumPy calls make the threads contend for the GIL
STEP_TOLERANCE = 1e-5  # standard errors
MAXIMUM_ITERATION_COUNT = 30
INDICATOR = re.compile(r"C\((?P<column>\w+).*\)\[(T\.)?(?P<label>.*)\]")


class PooledFit(Struct, frozen=True):
    row_count: int
    estimates: dict[str, float]
    standard_errors: dict[str, float]
    covariance: list[list[float]] = []  # in the order of `estimates`

    def measure_drift(self, estimates: Mapping[str, float]) -> float:
        """Return the largest difference from `estimates`, in standard errors."""
        return float(
            np.max(
                [
                    abs(estimates[name] - estimate) / self.standard_errors[name]
                    for name, estimate in self.estimates.items()
                ]
            )
        )


def list_pooled_files(data_root: Path, dataset: str) -> list[Path]:
    """Return one copy of each file of a generated dataset."""
    paths = {
        path.relative_to(data_root).parts[1:]: path
        for path in data_root.glob(f"*/{dataset}/**/*.parquet")
    }
    return sorted(paths.values())


def read_pooled_rows(data_root: Path, dataset: str) -> pa.Table:
    """Return every row once, with text as dictionary arrays."""
    paths = [str(path) for path in list_pooled_files(data_root, dataset)]
    schema = pyarrow.dataset.dataset(paths).schema
    text_columns = [field.name for field in schema if pa.types.is_string(field.type)]
    file_format = pyarrow.dataset.ParquetFileFormat(dictionary_columns=text_columns)
    return pyarrow.dataset.dataset(
        paths, format=file_format, partitioning="hive", partition_base_dir=str(data_root)
    ).to_table()


def compute_poisson_moments(predictor: FloatArray) -> tuple[FloatArray, FloatArray, FloatArray]:
    mean = np.exp(predictor)
    return mean, mean, mean


def fit_pooled(
    table: pa.Table,
    start: Mapping[str, float],
    response: str = "claim_count",
    exposure: str | None = "exposure",
    compute_moments: Moments = compute_poisson_moments,
    has_dispersion: bool = False,
) -> PooledFit:
    """Fit the coefficients named in `start` by Fisher scoring from those values."""
    columns = parse_columns(table, list(start))
    responses = table[response].to_numpy()
    offsets = np.zeros(len(table))
    if exposure is not None:
        offsets = np.log(table[exposure].to_numpy(), dtype=np.float64)
    estimate = np.array(list(start.values()))

    def sum_chunk(first_row: int) -> FloatArray:
        """Return the weighted cross product of the model matrix and the working residual."""
        rows = slice(first_row, first_row + CHUNK_ROW_COUNT)
        matrix = np.ones((len(columns) + 1, len(offsets[rows])))
        for column, multipliers in zip(matrix, columns, strict=False):
            for values, code in multipliers:
                column *= values[rows] if code is None else values[rows] == code
        mean, derivative, variance = compute_moments(estimate @ matrix[:-1] + offsets[rows])
        matrix[-1] = (responses[rows] - mean) / derivative
        matrix *= derivative / np.sqrt(variance)
        return matrix @ matrix.T

    with threadpool_limits(1), ThreadPoolExecutor(pa.cpu_count()) as executor:
        for _ in range(MAXIMUM_ITERATION_COUNT):
            sums = np.zeros((len(columns) + 1, len(columns) + 1))
            for part in executor.map(sum_chunk, range(0, len(table), CHUNK_ROW_COUNT)):
                sums += part
            inverse = np.linalg.inv(sums[:-1, :-1])
            step = inverse @ sums[-1, :-1]
            estimate += step
            dispersion = sums[-1, -1] / (len(table) - len(columns)) if has_dispersion else 1
            errors = np.sqrt(dispersion * np.diag(inverse))
            if np.max(np.abs(step) / errors) < STEP_TOLERANCE:
                return PooledFit(
                    len(table),
                    dict(zip(start, estimate.tolist(), strict=True)),
                    dict(zip(start, errors.tolist(), strict=True)),
                    (dispersion * inverse).tolist(),
                )
    raise ArithmeticError(f"The pooled fit did not converge in {MAXIMUM_ITERATION_COUNT} steps.")


def parse_columns(table: pa.Table, names: Sequence[str]) -> list[list[Multiplier]]:
    """Return the multipliers whose product is each coefficient's column."""
    factors: dict[str, tuple[NDArray[Any], list[str]]] = {}
    covariates: dict[str, NDArray[Any]] = {}

    def parse_multiplier(text: str) -> Multiplier:
        if not (match := INDICATOR.fullmatch(text)):
            if text not in covariates:
                covariates[text] = table[text].to_numpy()
            return covariates[text], None
        if match["column"] not in factors:
            encoded = table[match["column"]].dictionary_encode().combine_chunks()
            labels = [str(label) for label in encoded.dictionary.to_pylist()]
            factors[match["column"]] = encoded.indices.to_numpy().astype(np.int16), labels
        codes, labels = factors[match["column"]]
        return codes, labels.index(match["label"])

    return [
        [parse_multiplier(text) for text in name.split(":") if text != "Intercept"]
        for name in names
    ]

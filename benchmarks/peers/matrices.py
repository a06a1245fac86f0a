"""Parallel loading of the model matrix, for the peers that take one in memory."""

import itertools
from concurrent.futures import ThreadPoolExecutor
from dataclasses import dataclass

import numpy as np
import pyarrow.parquet as pq
import scipy.sparse
from harness import EXPOSURE, RESPONSE

CHUNK_ROW_COUNT = 16_384


@dataclass
class Columns:
    codes: np.ndarray  # factors by rows; 0 is the reference
    covariates: np.ndarray  # covariates by rows, standardized
    centers: np.ndarray
    scales: np.ndarray
    response: np.ndarray
    exposure: np.ndarray

    def restore_units(self, intercept, coefficients):
        """Return the intercept and the coefficients for the covariates as they are stored."""
        slopes = coefficients[-len(self.scales) :] / self.scales
        return [intercept - slopes @ self.centers, *coefficients[: -len(slopes)], *slopes]


def map_in_threads(job, function, items):
    with ThreadPoolExecutor(job.core_count) as executor:
        return list(executor.map(function, items))


def read_columns(job):
    """Read each file in a thread, with the factors as dictionaries."""
    dtype = job.settings["dtype"]
    boundaries = [0, *itertools.accumulate(pq.read_metadata(path).num_rows for path in job.paths)]
    first_batch = next(pq.ParquetFile(job.paths[0]).iter_batches(columns=job.covariates))
    sample = np.array([first_batch[name].to_numpy() for name in job.covariates], np.float64)
    columns = Columns(
        np.empty((len(job.levels), boundaries[-1]), np.int8),
        np.empty((len(job.covariates), boundaries[-1]), dtype),
        sample.mean(axis=1).astype(dtype),
        sample.std(axis=1).astype(dtype),
        np.empty(boundaries[-1], dtype),
        np.empty(boundaries[-1], dtype),
    )

    def read_file(index):
        file = pq.ParquetFile(job.paths[index], read_dictionary=list(job.levels))
        table = file.read(job.list_columns(), use_threads=False)
        rows = slice(boundaries[index], boundaries[index + 1])
        for codes, (name, labels) in zip(columns.codes, job.levels.items(), strict=True):
            encoded = table[name].dictionary_encode().combine_chunks()
            mapping = np.array([labels.index(x) for x in encoded.dictionary.to_pylist()], np.int8)
            codes[rows] = mapping.take(encoded.indices.to_numpy())
        for position, name in enumerate(job.covariates):
            centered = table[name].to_numpy() - columns.centers[position]
            columns.covariates[position, rows] = centered / columns.scales[position]
        columns.response[rows] = table[RESPONSE].to_numpy()
        columns.exposure[rows] = table[EXPOSURE].to_numpy()

    map_in_threads(job, read_file, range(len(job.paths)))
    return columns


def build_dense_matrix(job, columns, order):
    """Return the one-hot matrix in the memory order "C" or "F"."""
    indicators = [
        (codes, code)
        for codes, labels in zip(columns.codes, job.levels.values(), strict=True)
        for code in range(1, len(labels))
    ]
    shape = (len(columns.response), len(job.list_coefficients()))
    matrix = np.empty(shape, job.settings["dtype"], order)
    chunk_row_count = CHUNK_ROW_COUNT * (1 if order == "C" else 16)

    def fill_chunk(start):
        rows = slice(start, start + chunk_row_count)
        matrix[rows, : len(indicators)] = np.array([x[rows] == code for x, code in indicators]).T
        matrix[rows, len(indicators) :] = columns.covariates[:, rows].T

    map_in_threads(job, fill_chunk, range(0, shape[0], chunk_row_count))
    return matrix


def build_sparse_matrix(job, columns):
    counts = [len(labels) - 1 for labels in job.levels.values()]
    starts = np.cumsum([0, *counts], dtype=np.int32)

    def build_chunk(start):
        rows = slice(start, start + 16 * CHUNK_ROW_COUNT)
        codes, covariates = columns.codes[:, rows].T, columns.covariates[:, rows].T
        positions = np.broadcast_to(starts[-1] + np.arange(len(job.covariates)), covariates.shape)
        indices = np.hstack([codes + starts[:-1] - 1, positions], dtype=np.int32)
        values = np.hstack([codes > 0, covariates])
        is_stored = values != 0
        pointers = np.concatenate([[0], np.cumsum(is_stored.sum(axis=1))], dtype=np.int32)
        shape = (len(values), len(job.list_coefficients()))
        return scipy.sparse.csr_matrix((values[is_stored], indices[is_stored], pointers), shape)

    starts_of_chunks = range(0, len(columns.response), 16 * CHUNK_ROW_COUNT)
    return scipy.sparse.vstack(map_in_threads(job, build_chunk, starts_of_chunks))

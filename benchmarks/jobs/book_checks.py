"""Checks fits of a book that is too large for memory, with one dense pass for many models.

The pass sums each model's score and the diagonal of its information from the files. The reference
is one Newton step from the first fit of that model, with that fit's covariance, whose inverse must
have this diagonal. References are saved beside the data.
"""

import functools
import hashlib
from collections import defaultdict
from concurrent.futures import ThreadPoolExecutor

import msgspec
import numpy as np
import pyarrow as pa
import pyarrow.parquet as pq
from jobs.references import parse_name, recode_fit
from support import STANDARD_ERROR_LIMIT, compare_fit, get_estimates
from threadpoolctl import threadpool_limits

from fewround.synthetic.pooled import PooledFit

CHUNK_ROW_COUNT = 2**14


def check_fits(book, fits):
    """Raise AssertionError for a wrong fit. Each has a stage, family, peril and document."""
    paths = [get_reference_path(book, fit) for fit in fits]
    groups = defaultdict(list)  # of the fits that have one model matrix
    for path, fit in dict(reversed(list(zip(paths, fits, strict=True)))).items():
        if not path.exists():
            groups[fit["stage"], tuple(get_estimates(fit["document"]))].append(fit)
    for (stage, names), members in groups.items():
        function = functools.partial(sum_file, list(map(parse_name, names)), members)
        with threadpool_limits(1), ThreadPoolExecutor(pa.cpu_count()) as executor:
            totals = sum(executor.map(function, book.list_files(stage).values()))
        for fit, sums in zip(members, totals, strict=True):
            reference = create_reference(fit["document"], *sums)
            get_reference_path(book, fit).write_bytes(msgspec.json.encode(reference))
    return [compare_reference(fit["document"], path) for fit, path in zip(fits, paths, strict=True)]


def get_reference_path(book, fit):
    terms = sorted({parse_name(name)[0] for name in get_estimates(fit["document"])})
    digest = hashlib.sha256(f"{fit['family']} {fit['peril']} {terms}".encode()).hexdigest()[:16]
    return book.root / f"reference-{fit['stage']}-{digest}.json"


def compare_reference(document, path):
    pooled = msgspec.json.decode(path.read_bytes(), type=PooledFit)
    recoded = recode_fit(pooled, list(get_estimates(document)))
    return compare_fit(document, recoded, len(pooled.estimates))


def create_reference(document, score, information, row_counts):
    estimates, covariance = get_estimates(document), np.array(document["covariance"])
    inverse = covariance / document["dispersion"]
    error = np.abs(np.sqrt(np.diag(np.linalg.inv(inverse)) / information) - 1).max()
    if not error <= STANDARD_ERROR_LIMIT:
        raise AssertionError(f"wrong covariance: the information's diagonal is off by {error}")
    values = list(estimates.values()) + inverse @ score
    reference = PooledFit(
        int(row_counts[0]),
        dict(zip(estimates, values.tolist(), strict=True)),
        dict(zip(estimates, np.sqrt(np.diag(covariance)).tolist(), strict=True)),
        covariance.tolist(),
    )
    compare_fit(document, reference, len(estimates))  # one step is exact only from nearby
    return reference


def get_claim_columns(peril):
    return (
        ("claim_count", "claim_amount") if peril is None else (f"count_{peril}", f"amount_{peril}")
    )


def sum_file(keys, fits, path):
    """Return the score, the information's diagonal and the row count of each fit."""
    estimates = np.array([list(get_estimates(fit["document"]).values()) for fit in fits])
    names = {name for name, _ in keys[1:]} | {"exposure"}
    names |= {name for fit in fits for name in get_claim_columns(fit["peril"])}
    table = pq.ParquetFile(path).read(sorted(names), use_threads=False)
    totals = np.zeros((len(fits), 3, len(keys)))
    for batch in table.to_batches(CHUNK_ROW_COUNT):
        matrix = create_matrix(keys, batch)
        scores, weights = predictors = np.empty((2, len(fits), len(batch)))
        np.matmul(estimates, matrix, out=predictors[0])
        for index, fit in enumerate(fits):
            scores[index], weights[index], row_count = score_rows(fit, batch, scores[index])
            totals[index, 2] += row_count
        totals[:, 0] += scores @ matrix.T
        totals[:, 1] += weights @ np.square(matrix, out=matrix).T
    return totals


def create_matrix(keys, batch):
    """Return the transposed model matrix, whose first column is the intercept."""
    matrix, factors = np.ones((len(keys), len(batch))), {}
    for row, (name, label) in zip(matrix[1:], keys[1:], strict=True):
        if label is None:
            row[:] = batch[name].to_numpy()
            continue
        if name not in factors:
            encoded = batch[name].dictionary_encode()
            labels = {str(value): code for code, value in enumerate(encoded.dictionary.to_pylist())}
            factors[name] = encoded.indices.to_numpy(), labels
        row[:] = factors[name][0] == factors[name][1].get(label, -1)
    return matrix


def score_rows(fit, batch, predictor):
    """Return each row's score and expected information, and the number of selected rows."""
    counts, amounts = (batch[name].to_numpy() for name in get_claim_columns(fit["peril"]))
    rates = np.exp(predictor)
    if fit["family"] == "gamma":
        return amounts / rates - counts, counts, np.count_nonzero(counts)
    if fit["family"] == "binomial":
        means = rates / (1 + rates)
        return (counts > 0) - means, means * (1 - means), len(batch)
    means = rates * batch["exposure"].to_numpy()
    return counts - means, means, len(batch)

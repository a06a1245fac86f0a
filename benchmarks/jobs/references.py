"""Dense fits of `synth` data, one for each set of terms, which are saved beside the data."""

import functools
import hashlib

import msgspec
import numpy as np
from support import DATASET, compare_fit, get_estimates

from fewround.synthetic.pooled import INDICATOR, PooledFit, fit_pooled, read_pooled_rows


class References:
    def __init__(self, data_root):
        self._data_root = data_root

    @functools.cached_property
    def _table(self):
        return read_pooled_rows(self._data_root, DATASET)

    def check_fit(self, document):
        """Raise AssertionError unless the result matches a dense fit. Return its drift."""
        estimates = get_estimates(document)
        terms = sorted({parse_name(name)[0] for name in estimates})
        digest = hashlib.sha256(" ".join(terms).encode()).hexdigest()[:16]
        path = self._data_root / f"dense-fit-{digest}.json"
        if not path.exists():
            path.write_bytes(msgspec.json.encode(fit_pooled(self._table, estimates)))
        pooled = msgspec.json.decode(path.read_bytes(), type=PooledFit)
        return compare_fit(document, recode_fit(pooled, list(estimates)), len(pooled.estimates))


def parse_name(name):
    """Return the column of a coefficient, and its level if the column is a factor."""
    match = INDICATOR.fullmatch(name)
    return (match["column"], match["label"]) if match else (name, None)


def recode_fit(pooled, names):
    """Return the same fit with the coefficients `names`, whose reference levels may differ."""
    identity = np.eye(len(pooled.estimates))
    old_rows = dict(zip(map(parse_name, pooled.estimates), identity, strict=True))
    keys, zero = [parse_name(name) for name in names], np.zeros(len(identity))
    references = {key[0]: row for key, row in old_rows.items() if key not in keys}
    matrix = np.array([old_rows.get(key, zero) - references.get(key[0], zero) for key in keys])
    matrix[names.index("Intercept")] += sum(references.values())
    estimates = matrix @ list(pooled.estimates.values())
    covariance = matrix @ pooled.covariance @ matrix.T
    return PooledFit(
        pooled.row_count,
        dict(zip(names, estimates.tolist(), strict=True)),
        dict(zip(names, np.sqrt(np.diag(covariance)).tolist(), strict=True)),
        covariance.tolist(),
    )

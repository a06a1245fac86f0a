"""A model's coefficients over its latest nights."""

import asyncio
import math
from collections.abc import Sequence
from typing import NamedTuple

import msgspec
import numpy as np
from msgspec import Raw, Struct
from numpy.typing import NDArray

from fewround.coordinator.errors import ApiError
from fewround.coordinator.models import records
from fewround.lru import LruCache
from fewround.protocol.dashboard import (
    NIGHT_COUNT,
    CoefficientHistory,
    CoefficientOrder,
    CoefficientSeries,
    FittedNight,
)
from fewround.protocol.models import ModelResult
from fewround.store.repository import Repository

_CACHE_BYTES = 96 * 2**20  # 30 nights of a model with 50,000 coefficients


class CoefficientQuery(NamedTuple):
    match: str  # a part of the name, in any case
    order: CoefficientOrder
    limit: int


class _Coefficient(Struct, gc=False):
    name: str
    estimate: float
    standard_error: float | None = None
    relativity: float | None = None


class _Manifest(Struct):
    refit: dict[str, Raw] | None = None


class _Document(Struct):
    """The part of a `FitResult` that is read; its covariance and rounds are far larger."""

    coefficients: list[_Coefficient]
    manifest: _Manifest


class _Estimates(NamedTuple):
    names: bytes  # a JSON list, which is equal for most nights of a model
    values: NDArray[np.float64]  # the estimates, standard errors and relativities; NaN for null
    is_new_fit: bool


class CoefficientReader:
    """Reads each result from the store once, and one result at a time."""

    def __init__(self) -> None:
        self._cache = LruCache[tuple[str | None, float], _Estimates](
            _CACHE_BYTES, lambda estimates: len(estimates.names) + estimates.values.nbytes
        )
        self._lock = asyncio.Lock()

    async def load_history(
        self, repository: Repository, model: str, query: CoefficientQuery
    ) -> CoefficientHistory:
        async with self._lock:
            history = records.list_results(repository, model)
            results = [result for result in history if result.status in ("published", "held")]
            nights, fits = [], []
            for result in results[-NIGHT_COUNT:]:
                if fit := await self._load_estimates(repository, result):
                    nights.append(FittedNight(result.delivery, result.status, fit.is_new_fit))
                    fits.append(fit)
            if not fits:
                return CoefficientHistory(nights=[], match_count=0, series=[])
            return await asyncio.to_thread(_select_series, nights, fits, query)

    async def _load_estimates(
        self, repository: Repository, result: ModelResult
    ) -> _Estimates | None:
        """Return None if the result has expired since it was listed."""
        key = result.job_id, result.recorded_at  # an imported document may have any job id
        if (estimates := self._cache.get_value(key)) is None:
            try:
                content = await records.load_document(repository, result)
            except ApiError:
                return None
            estimates = await asyncio.to_thread(_decode_estimates, content)
            self._cache.put_value(key, estimates)
        return estimates


def _decode_estimates(content: bytes) -> _Estimates:
    document = msgspec.json.decode(content, type=_Document)
    rows = [(x.estimate, x.standard_error, x.relativity) for x in document.coefficients]
    return _Estimates(
        msgspec.json.encode([coefficient.name for coefficient in document.coefficients]),
        np.array(rows, np.float64).reshape(-1, 3),
        is_new_fit=document.manifest.refit is None,
    )


def _select_series(
    nights: list[FittedNight], fits: Sequence[_Estimates], query: CoefficientQuery
) -> CoefficientHistory:
    latest = fits[-1]
    names = msgspec.json.decode(latest.names, type=list[str])
    pattern = query.match.casefold()
    matches = [index for index, name in enumerate(names) if pattern in name.casefold()]

    def align_values(fit: _Estimates, indices: list[int]) -> NDArray[np.float64]:
        """Return the rows of `fit` for the coefficients at `indices` of the latest fit."""
        if fit.names == latest.names:
            return fit.values[indices]
        own = {name: index for index, name in enumerate(msgspec.json.decode(fit.names))}
        padded = np.vstack((fit.values, np.full(3, np.nan)))
        return padded[[own.get(names[index], -1) for index in indices]]

    published = [x for x, night in zip(fits, nights[:-1], strict=False) if night.status != "held"]
    changes = np.full(len(matches), np.nan)
    if published and not latest.is_new_fit:
        changes = latest.values[matches, 0] - align_values(published[-1], matches)[:, 0]
    order = np.arange(len(matches))
    if query.order == "change":
        errors = latest.values[matches, 1]
        scores = np.nan_to_num(np.abs(changes) / np.where(errors > 0, errors, 1.0))
        order = np.argsort(-scores, kind="stable")
    positions = order[: query.limit].tolist()
    selected = [matches[position] for position in positions]
    table = np.stack([align_values(fit, selected) for fit in fits], axis=2).tolist()
    series = [
        CoefficientSeries(
            name=names[matches[position]],
            estimates=list(map(_replace_nan, estimates)),
            standard_errors=list(map(_replace_nan, standard_errors)),
            relativities=list(map(_replace_nan, relativities)),
            change=_replace_nan(changes.item(position)),
        )
        for position, (estimates, standard_errors, relativities) in zip(
            positions, table, strict=True
        )
    ]
    return CoefficientHistory(nights=nights, match_count=len(matches), series=series)


def _replace_nan(value: float) -> float | None:
    return None if math.isnan(value) else value

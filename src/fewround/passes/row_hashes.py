"""The pass of a commit: a sample of the row hashes of each batch, or of each merged file."""

import dataclasses
from collections.abc import Mapping, Sequence
from dataclasses import dataclass, field
from itertools import accumulate, pairwise

import numpy as np
from msgspec.structs import replace
from numpy.typing import NDArray

from fewround.columns.definitions import PANDAS_INDEX_PREFIX
from fewround.columns.hash_loops import RowSums
from fewround.columns.hashing import add_column_hashes, examine_rows
from fewround.columns.logical_types import is_honoured
from fewround.columns.operations import get_values
from fewround.columns.rare_rows import view_compactly
from fewround.errors import RefusalError, suggest_match
from fewround.model.design.column_types import convert_to_type
from fewround.model.design.stored_types import ConversionError
from fewround.passes.contract import ColumnRequest
from fewround.protocol.aggregate import DataError, RangeHashSamples
from fewround.protocol.hash_samples import (
    HASH_LIMIT,
    LOWEST_HASH_COUNT,
    Hash,
    Hashes,
    HashSample,
    HashSettings,
    add_rate_margin,
    compute_search_digest,
    pack_counts,
)
from fewround.protocol.rows import Batch, Column
from fewround.protocol.schema import ColumnTypes

_FILTER_MASK = 2**20 - 1
_DAY_MICROSECONDS = 86_400 * 10**6


@dataclass(slots=True)
class HashResult:
    samples: RangeHashSamples = field(default_factory=RangeHashSamples)
    errors: list[DataError] = field(default_factory=list)


class HashRequest(ColumnRequest[HashResult], frozen=True):
    """Samples every row hash up to at least `maximum_hash`. Its columns are not cached."""

    settings: HashSettings
    maximum_hash: Hash
    search_hashes: tuple[Hash, ...] = ()  # to look for in all rows, sampled or not
    reads_files: bool = True  # False returns only the samples that the worker has saved
    # Both are zero for a night's delivery. Otherwise the commit does work for the next fit.
    snapshot_row_count: int = 0
    worker_row_count: int = 0  # of the delivery, for each holder

    @property
    def is_divisible(self) -> bool:
        return True

    @property
    def uses_column_cache(self) -> bool:
        return False  # it reads every column, and those that no model uses must evict none

    @property
    def hashed_types(self) -> ColumnTypes:
        return self.settings.column_types

    @property
    def is_divided_by_segment(self) -> bool:
        return True

    @property
    def has_next_task(self) -> bool:
        return False  # a reserved core would delay the round of the refit that follows

    def create_result(self) -> HashResult:
        return HashResult()

    def list_columns(self) -> Sequence[str] | None:
        return self.settings.key_columns or None

    def add_batch(self, result: HashResult, batch: Batch) -> None:
        maximum_hash = add_rate_margin(self.maximum_hash)
        try:
            samples = sample_row_hashes(batch, self.settings, maximum_hash, self.search_hashes)
        except RefusalError as error:
            result.errors.append(
                DataError(error.reason.code, "", error.reason.message, batch.block_id)
            )
        else:
            result.samples += zip(batch.list_ranges(), samples, strict=True)


def sample_row_hashes(
    batch: Batch, settings: HashSettings, maximum_hash: int, search_hashes: tuple[int, ...] = ()
) -> list[HashSample]:
    """Return the sample of `batch`, or of each file that is merged into it."""
    columns, mistyped_names = _convert_columns(batch, settings)
    if mistyped_names and batch.merged_ranges:  # the error has the pass repeated for single files
        raise RefusalError("invalid_value", f"{mistyped_names[0]!r} does not have its type.")
    stops = list(accumulate(stop - start for _, start, stop in batch.list_ranges()))
    hashes, content_digests = _sum_columns(batch, columns, settings).compute_sums(stops)
    samples = []
    is_found = _find_hashes(hashes, np.array(search_hashes, np.uint64)) if search_hashes else None
    search_digest = compute_search_digest(search_hashes)
    for bounds, content_digest in zip(pairwise([0, *stops]), content_digests.tolist(), strict=True):
        rows = slice(*bounds)
        found = () if is_found is None else np.unique(hashes[rows][is_found[rows]]).tolist()
        sample = replace(
            _sample_hashes(hashes[rows], maximum_hash),
            found_hashes=tuple(found),
            search_digest=search_digest,
            mistyped_columns=mistyped_names,
            content_digest=content_digest % HASH_LIMIT,
        )
        samples.append(sample)
    return samples


def _sum_columns(batch: Batch, columns: dict[str, Column], settings: HashSettings) -> RowSums:
    """Return the steps of the row hashes, whose digest is `HashSample.content_digest`."""
    stored, sums, salt = view_compactly(batch.columns), RowSums(batch.row_count), settings.salt
    if not settings.key_columns:
        content, columns = _divide_columns(columns, stored.compact)
        add_column_hashes(sums, content, stored.rare_rows, salt)
        sums.add_digest(salt)
    add_column_hashes(sums, columns, stored.rare_rows, salt)
    sums.mix_sums(salt)
    return sums


def _divide_columns(
    columns: dict[str, Column], stored: Mapping[str, Column]
) -> tuple[dict[str, Column], dict[str, Column]]:
    """Return the values that `HashSample.content_digest` covers, and the others."""
    content, omitted = {}, {}
    for name, column in columns.items():
        if stored[name].is_partition:
            omitted[name] = column
        elif column.kind == "timestamp":  # midnight stands for a date, not a time of loading
            has_time = get_values(column) % np.int64(_DAY_MICROSECONDS) != 0
            nulls = False if column.nulls is None else column.nulls
            content[name] = dataclasses.replace(column, nulls=has_time | nulls)
            omitted[name] = dataclasses.replace(column, nulls=~has_time | nulls)
        else:
            content[name] = column
    return content, omitted


def _convert_columns(
    batch: Batch, settings: HashSettings
) -> tuple[dict[str, Column], tuple[str, ...]]:
    """Return the compact columns to hash, and the names of those without their logical type."""
    stored = view_compactly(batch.columns).compact
    columns = {name: c for name, c in stored.items() if c.kind != "unsupported"}
    for name in settings.key_columns:
        if name not in columns:
            problem = "has an unsupported type" if name in batch.columns else "is missing"
            hint = "" if name in batch.columns else suggest_match(name, batch.column_names)
            raise RefusalError(
                "invalid_value",
                f"The key column {name!r} {problem}.{hint} `dataset create --key` changes the key.",
            )
    mistyped_names = []
    for name, column in columns.items():
        if (
            name in settings.column_types
            and is_honoured(column.stored_type)
            and not column.is_digest
        ):
            try:
                columns[name] = convert_to_type(column, settings.column_types[name])
            except ConversionError:
                mistyped_names.append(name)
    names = settings.key_columns or [
        name
        for name in columns
        if not (name.startswith(PANDAS_INDEX_PREFIX) or name in settings.ignored_columns)
    ]
    return {name: columns[name] for name in names}, tuple(mistyped_names)


def _sample_hashes(hashes: Hashes, maximum_hash: int) -> HashSample:
    sampled, counts = np.unique(hashes[hashes <= maximum_hash], return_counts=True)
    residues = examine_rows(hashes) % np.uint64(63)
    residue_mask = int(np.bitwise_or.reduce(np.uint64(1) << residues))
    digest = int(hashes.sum()) % HASH_LIMIT
    lowest = sampled if len(sampled) >= LOWEST_HASH_COUNT else np.unique(hashes)
    return HashSample(
        maximum_hash,
        sampled.tobytes(),
        pack_counts(counts),
        digest,
        residue_mask,
        lowest_hashes=tuple(lowest[:LOWEST_HASH_COUNT].tolist()),
    )


def _find_hashes(hashes: Hashes, search_hashes: Hashes) -> NDArray[np.bool_]:
    """Return which `hashes` are `search_hashes`. A filter by their low bits leaves few to sort."""
    is_candidate = np.zeros(_FILTER_MASK + 1, np.bool_)
    is_candidate[search_hashes.view(np.int64) & _FILTER_MASK] = True
    is_found: NDArray[np.bool_] = is_candidate[hashes.view(np.int64) & _FILTER_MASK]
    is_found[is_found.copy()] = np.isin(hashes[is_found], search_hashes)
    return is_found

"""The pass of a commit: a sample of the row hashes of each batch, or of each merged file."""

import dataclasses
from collections.abc import Sequence
from dataclasses import dataclass, field
from functools import partial

import numpy as np
from msgspec.structs import replace
from numpy.typing import NDArray

from fewround.columns.definitions import PANDAS_INDEX_PREFIX
from fewround.columns.hashing import examine_rows, mix_row_sums, sum_column_hashes
from fewround.columns.logical_types import is_honoured
from fewround.columns.operations import get_values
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
    hashes, content_hashes = _hash_rows(batch, columns, settings)
    samples, stop = [], 0
    is_found = _find_hashes(hashes, np.array(search_hashes, np.uint64)) if search_hashes else None
    search_digest = compute_search_digest(search_hashes)
    for _, first_row, stop_row in batch.list_ranges():
        rows = slice(stop, stop := stop + stop_row - first_row)
        found = () if is_found is None else np.unique(hashes[rows][is_found[rows]]).tolist()
        sample = replace(
            _sample_hashes(hashes[rows], maximum_hash),
            found_hashes=tuple(found),
            search_digest=search_digest,
            mistyped_columns=mistyped_names,
            content_digest=int(content_hashes[rows].sum()) % HASH_LIMIT,
        )
        samples.append(sample)
    return samples


def _hash_rows(
    batch: Batch, columns: dict[str, Column], settings: HashSettings
) -> tuple[Hashes, Hashes]:
    """Return the hashes of the rows, and those for `HashSample.content_digest`: none with a key."""
    sum_hashes = partial(sum_column_hashes, row_count=batch.row_count, salt=settings.salt)
    if settings.key_columns:
        return mix_row_sums(sum_hashes(columns), settings.salt), np.zeros(0, np.uint64)
    content, omitted = {}, {}
    for name, column in columns.items():
        if batch.columns[name].is_partition:
            omitted[name] = column
        elif column.kind == "timestamp":  # midnight stands for a date, not a time of loading
            has_time = get_values(column) % np.int64(_DAY_MICROSECONDS) != 0
            nulls = False if column.nulls is None else column.nulls
            content[name] = dataclasses.replace(column, nulls=has_time | nulls)
            omitted[name] = dataclasses.replace(column, nulls=~has_time | nulls)
        else:
            content[name] = column
    sums = sum_hashes(content)
    if not omitted:
        return (hashes := mix_row_sums(sums, settings.salt)), hashes
    hashes = mix_row_sums(sums + sum_hashes(omitted), settings.salt)
    return hashes, mix_row_sums(sums, settings.salt)


def _convert_columns(
    batch: Batch, settings: HashSettings
) -> tuple[dict[str, Column], tuple[str, ...]]:
    """Return the columns to hash, and the names of those that do not have their logical type."""
    columns = {name: c for name, c in batch.columns.items() if c.kind != "unsupported"}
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

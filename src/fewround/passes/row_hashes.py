"""The pass of a commit: a sample of the hashes of each batch's rows."""

from collections.abc import Sequence
from dataclasses import dataclass, field

import numpy as np

from fewround.columns.definitions import PANDAS_INDEX_PREFIX
from fewround.columns.hashing import hash_rows
from fewround.errors import RefusalError, suggest_match
from fewround.model.design.column_types import ConversionError, convert_to_type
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
    pack_counts,
)
from fewround.protocol.rows import Batch

_EXAMINED_ROW_COUNT = 4096  # of each batch, for the residue mask and for an identifier
_MINIMUM_IDENTIFIER_ROW_COUNT = 256  # fewer rows often differ by chance
_FILTER_MASK = 2**20 - 1


@dataclass(slots=True)
class HashResult:
    samples: RangeHashSamples = field(default_factory=RangeHashSamples)
    errors: list[DataError] = field(default_factory=list)


class HashRequest(ColumnRequest[HashResult], frozen=True):
    """Asks for every row hash up to at least `maximum_hash`. Its columns are not cached."""

    merges_blocks = False

    settings: HashSettings
    maximum_hash: Hash
    search_hashes: tuple[Hash, ...] = ()  # to look for in all rows, sampled or not
    reads_files: bool = True  # False asks only for the samples that the worker has saved

    @property
    def is_divisible(self) -> bool:
        return True

    @property
    def uses_column_cache(self) -> bool:
        return False  # it reads every column, and those that no model uses must evict none

    def create_result(self) -> HashResult:
        return HashResult()

    def list_columns(self) -> Sequence[str] | None:
        return self.settings.key_columns or None

    def add_batch(self, result: HashResult, batch: Batch) -> None:
        maximum_hash = add_rate_margin(self.maximum_hash)
        try:
            sample = sample_row_hashes(batch, self.settings, maximum_hash, self.search_hashes)
        except RefusalError as error:
            result.errors.append(
                DataError(error.reason.code, "", error.reason.message, batch.block_id)
            )
        else:
            rows = batch.block_id, batch.start, batch.start + batch.row_count
            result.samples.append((rows, sample))


def sample_row_hashes(
    batch: Batch, settings: HashSettings, maximum_hash: int, search_hashes: tuple[int, ...] = ()
) -> HashSample:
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
        if name in settings.column_types and not (column.is_digest or column.extension_name):
            try:
                columns[name] = convert_to_type(column, settings.column_types[name])
            except ConversionError:
                mistyped_names.append(name)
    names = settings.key_columns or [x for x in columns if not x.startswith(PANDAS_INDEX_PREFIX)]
    columns = {name: columns[name] for name in names}
    hashes = hash_rows(columns, batch.row_count, settings.salt)
    sampled, counts = np.unique(hashes[hashes <= maximum_hash], return_counts=True)
    examined = slice(None, None, -(-batch.row_count // _EXAMINED_ROW_COUNT))
    residues = hashes[examined] % np.uint64(63)
    has_identifier = batch.row_count >= _MINIMUM_IDENTIFIER_ROW_COUNT and any(
        column.kind in ("integer", "string")
        and (column.dictionary is None or len(column.dictionary) >= len(residues))
        and np.diff(np.sort(column.values[examined])).all()
        for column in columns.values()
    )
    residue_mask = int(np.bitwise_or.reduce(np.uint64(1) << residues))
    digest = int(hashes.sum()) % HASH_LIMIT
    lowest = sampled if len(sampled) >= LOWEST_HASH_COUNT else np.unique(hashes)
    return HashSample(
        maximum_hash,
        sampled.tobytes(),
        pack_counts(counts),
        digest,
        residue_mask,
        has_identifier,
        tuple(lowest[:LOWEST_HASH_COUNT].tolist()),
        _find_hashes(hashes, np.array(search_hashes, np.uint64)) if search_hashes else (),
        sum(search_hashes) % HASH_LIMIT,
        tuple(mistyped_names),
    )


def _find_hashes(hashes: Hashes, search_hashes: Hashes) -> tuple[int, ...]:
    """Return the `search_hashes` in `hashes`. A filter by their low bits leaves few to sort."""
    is_candidate = np.zeros(_FILTER_MASK + 1, np.bool_)
    is_candidate[search_hashes.view(np.int64) & _FILTER_MASK] = True
    candidates = hashes[is_candidate[hashes.view(np.int64) & _FILTER_MASK]]
    return tuple(np.intersect1d(candidates, search_hashes).tolist())

"""Spreads a user's table over the workers of a local data root."""

import math
import shutil
import tempfile
from contextlib import ExitStack
from pathlib import Path

import numpy as np
import pyarrow as pa
from numpy.typing import NDArray

from fewround.blocks.metadata.int128_fields import open_parquet_writer
from fewround.columns.construction import convert_column
from fewround.columns.hashing import hash_rows
from fewround.errors import describe_missing_column, suggest_match
from fewround.synthetic.layout import get_worker_name, select_holders
from fewround.synthetic.settings import Settings
from fewround.synthetic.writer import check_counts

# Arrow cannot take rows of a view.
_VIEW_REPLACEMENTS = {"string_view": pa.large_string(), "binary_view": pa.large_binary()}


def partition_table(
    table: pa.Table,
    data_root: Path,
    settings: Settings,
    *,
    shuffle: bool = False,
    column: str | None = None,
) -> list[int]:
    """Write each row `settings.replica_count` times and return each worker's own row count.

    Without `shuffle` or `column`, workers get consecutive rows. Raises FileExistsError if the
    dataset exists.
    """
    check_counts(settings, None)
    fields = [
        field.with_type(_VIEW_REPLACEMENTS.get(str(field.type), field.type))
        for field in table.schema
    ]
    table = table.cast(pa.schema(fields, table.schema.metadata))
    if column is not None:
        shares = group_rows(table, column, settings.worker_count)
    else:
        rows = np.random.default_rng(settings.seed).permutation(len(table)) if shuffle else None
        shares = np.array_split(
            np.arange(len(table)) if rows is None else rows, settings.worker_count
        )
    for path in data_root.glob(f"*/{settings.dataset}"):
        raise FileExistsError(f"{path} exists. Use another data root or dataset name.")
    data_root.mkdir(parents=True, exist_ok=True)
    # Staged, so that a full disk or an interrupt leaves no partial dataset to be committed.
    with tempfile.TemporaryDirectory(prefix=".partition-", dir=data_root) as staging_directory:
        for worker_index, share in enumerate(shares):
            write_share(table.take(share), Path(staging_directory), settings, worker_index)
        publish_shares(Path(staging_directory), data_root, settings.dataset)
    return [len(share) for share in shares]


def publish_shares(staging_directory: Path, data_root: Path, dataset: str) -> None:
    """Give every worker its share, or after a failure none. A worker may be on another disk."""
    with ExitStack() as rollback:
        hidden_paths = []
        for share in sorted(staging_directory.iterdir()):
            (data_root / share.name).mkdir(exist_ok=True)
            hidden_paths.append(data_root / share.name / staging_directory.name)
            rollback.callback(shutil.rmtree, hidden_paths[-1], ignore_errors=True)
            shutil.move(share, hidden_paths[-1])
        for path in hidden_paths:
            rollback.callback(path.rename(path.with_name(dataset)).rename, path)
        rollback.pop_all()


def group_rows(table: pa.Table, column: str, worker_count: int) -> list[NDArray[np.intp]]:
    """Give all rows with one value to one worker, the largest groups first."""
    if column not in table.column_names:
        raise ValueError(
            describe_missing_column(column) + suggest_match(column, table.column_names)
        )
    values = convert_column(table[column])
    if values.kind == "unsupported":
        raise ValueError(f"Column {column!r} must hold numbers, text, booleans or dates.")
    hashes = pa.array(hash_rows({column: values}, len(table), 0))  # as workers compare values
    codes = hashes.dictionary_encode().indices.to_numpy()
    group_sizes = np.bincount(codes)
    if len(group_sizes) < worker_count:
        raise ValueError(
            f"Column {column!r} has {len(group_sizes)} distinct values, fewer than the worker "
            f"count ({worker_count})."
        )
    loads = np.zeros(worker_count, np.int64)
    workers_by_code = np.empty(len(group_sizes), np.intp)
    for code in np.argsort(-group_sizes, kind="stable"):
        workers_by_code[code] = loads.argmin()
        loads[workers_by_code[code]] += group_sizes[code]
    return np.split(np.argsort(workers_by_code[codes], kind="stable"), np.cumsum(loads)[:-1])


def write_share(table: pa.Table, directory: Path, settings: Settings, worker_index: int) -> None:
    for file_index in range(math.ceil(len(table) / settings.file_row_count)):
        name = f"part-{worker_index:03d}-{file_index:05d}.parquet"
        part = table.slice(file_index * settings.file_row_count, settings.file_row_count)
        # The name makes parts with equal rows differ in their bytes, so that both are blocks.
        part = part.replace_schema_metadata(
            {**(table.schema.metadata or {}), b"fewround.part": name}
        )
        stream = pa.BufferOutputStream()
        with open_parquet_writer(stream, part.schema) as writer:
            writer.write_table(part)
        content = stream.getvalue()
        for holder in select_holders(
            worker_index, file_index, settings.worker_count, settings.replica_count
        ):
            (directory / get_worker_name(holder)).mkdir(exist_ok=True)
            (directory / get_worker_name(holder) / name).write_bytes(content)

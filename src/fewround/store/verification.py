"""Verification of a whole store: every checksum, and every reference between entries. No I/O."""

from collections.abc import Iterable, Iterator, Mapping
from itertools import groupby
from typing import Any

from fewround.protocol.api import FINAL_STATES, JobStatus
from fewround.store.entries import decode_head, decode_records, decompress_blobs, get_blob_prefix
from fewround.store.interface import StoreCorruptionError
from fewround.store.records import (
    ALL_PREFIXES,
    ASSIGNMENT_PREFIX,
    BLOB_PREFIXES,
    CHANGE_PREFIX,
    DATASET_PREFIX,
    DELIVERY_PREFIX,
    EXCHANGE_LOG_PREFIX,
    EXPIRED_PREFIX,
    HEAD_KEY,
    IDENTITY_PREFIX,
    JOB_PREFIX,
    MODEL_PREFIX,
    MODEL_RESULT_PREFIX,
    RECORD_TYPES,
    RESULT_PREFIX,
    SNAPSHOT_PREFIX,
    SUBMISSION_PREFIX,
    DatasetRecord,
    SnapshotRecord,
    format_import_key,
    format_sequence_key,
)

BlobErrors = dict[str, StoreCorruptionError | None]  # by prefix; None for an intact blob


def verify_entries(entries: Mapping[str, bytes], *, allow_damaged_results: bool = False) -> None:
    """Raise `StoreFormatError` unless `entries`, in key order, are a complete and intact store."""
    records, blob_errors = scan_entries(entries.items())
    if allow_damaged_results:
        blob_errors |= {prefix: None for prefix in blob_errors if prefix.startswith(RESULT_PREFIX)}
    verify_references(records, blob_errors)


def scan_entries(entries: Iterable[tuple[str, bytes]]) -> tuple[dict[str, bytes], BlobErrors]:
    """Return the entries that are no blobs, and the outcome for each blob. No blob is kept."""
    others, blob_errors = dict[str, bytes](), BlobErrors()
    for prefix, group in groupby(entries, key=lambda entry: get_blob_prefix(entry[0])):
        if not prefix.startswith(BLOB_PREFIXES):
            others.update(group)
            continue
        chunks, blob_errors[prefix] = list(group), None
        try:
            list(decompress_blobs(chunks))
        except StoreCorruptionError as error:
            blob_errors[prefix] = error
    return others, blob_errors


def verify_references(entries: Mapping[str, bytes], blob_errors: BlobErrors) -> None:
    """Raise `StoreFormatError` unless the result of `scan_entries` is that of an intact store."""
    if HEAD_KEY not in entries:
        raise StoreCorruptionError(HEAD_KEY, "it is missing")
    ignored_prefixes = EXCHANGE_LOG_PREFIX, *decode_head(entries[HEAD_KEY]).staged_prefixes
    entries = {key: entries[key] for key in entries if not key.startswith(ignored_prefixes)}
    for key in entries:
        if key != HEAD_KEY and not key.startswith(ALL_PREFIXES):
            raise StoreCorruptionError(ascii(key), "no release writes this key")
    records: dict[str, dict[str, Any]] = {
        prefix: decode_records(select_entries(entries, prefix), record_type)
        for prefix, record_type in RECORD_TYPES.items()
    }
    datasets = {dataset.name: dataset for dataset in records[DATASET_PREFIX].values()}
    snapshots = records[SNAPSHOT_PREFIX].items()
    attach_snapshots(datasets, {key.removeprefix(SNAPSHOT_PREFIX): x for key, x in snapshots})
    for key, deliveries in records[DELIVERY_PREFIX].items():
        dataset = datasets.get(key.split("/")[1])
        if not (dataset and all(item.snapshot in dataset.snapshots for item in deliveries)):
            raise StoreCorruptionError(key, "its snapshot is missing")
    found = {prefix for prefix in blob_errors if not prefix.startswith(ignored_prefixes)}
    for error in filter(None, map(blob_errors.get, sorted(found))):
        raise error
    expected = {x for dataset in datasets.values() for x in _list_dataset_blobs(dataset)}
    expected |= {x for job in records[JOB_PREFIX].values() for x in _list_job_blobs(job)}
    results = records[MODEL_RESULT_PREFIX].values()
    expected |= {format_import_key(item) for item in results if item.is_imported and item.job_id}
    if missing := expected - found:
        raise StoreCorruptionError(min(missing), "it is missing")
    # An assignment log keeps the entries of deleted jobs while another job uses it.
    expired = (f"{EXPIRED_PREFIX}{model.name}/" for model in records[MODEL_PREFIX].values())
    unreferenced = (ASSIGNMENT_PREFIX, *expired)
    if orphans := {x for x in found - expected if not x.startswith(unreferenced)}:
        raise StoreCorruptionError(min(orphans), "the record that refers to it is missing")


def select_entries(entries: Mapping[str, bytes], *prefixes: str) -> dict[str, bytes]:
    return {key: value for key, value in entries.items() if key.startswith(prefixes)}


def attach_snapshots(
    datasets: Mapping[str, DatasetRecord], snapshots: Mapping[str, SnapshotRecord]
) -> None:
    """Fill each dataset's `snapshots`, without those committed after its record was read.

    The keys of `snapshots` lack `SNAPSHOT_PREFIX`.
    """
    for key, snapshot in snapshots.items():
        name = key.partition("/")[0]
        if key != format_sequence_key("", name, snapshot.sequence):
            raise StoreCorruptionError(SNAPSHOT_PREFIX + key, "it has another sequence")
        if name in datasets and snapshot.sequence <= datasets[name].sequence:
            owner = datasets[name]
            is_own = snapshot.sequence > owner.deleted_sequence
            (owner.snapshots if is_own else owner.deleted_snapshots)[snapshot.summary.id] = snapshot
    for name, dataset in datasets.items():
        if dataset.latest_snapshot != next(reversed(dataset.snapshots), None):
            cause = f"its snapshot {dataset.latest_snapshot} is not the last one saved"
            raise StoreCorruptionError(DATASET_PREFIX + name, cause)


def _list_dataset_blobs(dataset: DatasetRecord) -> Iterator[str]:
    for sequence in range(1, dataset.sequence + 1):
        yield format_sequence_key(CHANGE_PREFIX, dataset.name, sequence)
        yield format_sequence_key(IDENTITY_PREFIX, dataset.name, sequence)


def _list_job_blobs(job: JobStatus) -> Iterator[str]:
    yield f"{RESULT_PREFIX if job.status in FINAL_STATES else SUBMISSION_PREFIX}{job.job_id}/"
    for index in range(max(job.assignment_indices, default=-1) + 1):
        yield format_sequence_key(ASSIGNMENT_PREFIX, job.assignment_log, index)

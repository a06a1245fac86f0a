"""The blocks of a local Delta file that has deletion vectors or mapped columns.

Each combination that the log has had is a block of its own, so earlier snapshots stay readable.
"""

from collections.abc import Container
from contextlib import suppress
from functools import partial
from itertools import product
from pathlib import Path

from msgspec.structs import replace

from fewround.blocks.checksums import (
    FileChangedError,
    Signature,
    VerifiedFile,
    get_signature,
    open_regular_file,
)
from fewround.blocks.decoding.views import (
    delete_rows,
    find_stored_name,
    read_field_ids,
    release_bitmap,
    select_columns,
)
from fewround.blocks.delta.deletion_vectors import locate_vector, read_local_range, read_vector
from fewround.blocks.delta.delta_history import TableMetadata
from fewround.blocks.delta.delta_log import DeltaLog, compute_view_key
from fewround.blocks.delta.delta_schema import create_table_schema, get_logical_partitions
from fewround.blocks.path_encoding import join_path
from fewround.blocks.records import BlockFile, is_timestamp_recent
from fewround.blocks.scanning.scan_records import ScanRecord
from fewround.protocol.sources import Deletion

# Of a file's blocks that the log or `VACUUM` has given up. A commit must find the last one it took.
_KEPT_VIEW_COUNT = 4
# A file's latest vectors keep their bitmaps, which outlast `VACUUM`. Others are read on demand.
_KEPT_BITMAP_COUNT = 8
_ERRORS = (ValueError, OSError, FileChangedError, ImportError)


def read_vector_signatures(directory: Path, log: DeltaLog | None) -> dict[str, Signature | None]:
    """Return the signature of each live vector's file by URI, or None if it must be read again."""
    deletions = (file.deletion for file in log.live_files.values()) if log else ()
    signatures: dict[str, Signature | None] = {x.uri: None for x in deletions if x and x.uri}
    for uri in signatures:
        with suppress(ValueError, OSError):
            status = locate_vector(directory, uri).stat()
            signatures[uri] = None if is_timestamp_recent(status) else get_signature(status)
    return signatures


def apply_views(
    record: ScanRecord,
    previous: ScanRecord | None,
    directory: Path,
    log: DeltaLog,
    changed_vectors: Container[str] = (),
) -> ScanRecord:
    """Return `record` with the blocks of its file's versions. `previous` is its last record.

    The live vector is read again if its URI is in `changed_vectors`. A block that only the
    disposable state directory can reproduce must not count as a replica of the latest version.
    """
    file = record.file
    if file is None or file.piece or log.problem:
        return record
    known = dict(record.views) or _adopt_views(previous, file)
    live = log.live_files.get(file.path)
    deletions = [None, *log.deletions.get(file.path, ()), *([live.deletion] if live else ())]
    if not (known or record.live_view or any(deletions) or any(log.mappings)):
        return record
    live_key = compute_view_key(live.deletion, log.mapping) if live else ""
    views, problem, recent = {}, "", deletions[-_KEPT_BITMAP_COUNT:]
    for deletion, mapping in product(dict.fromkeys(deletions), log.mappings):
        if key := compute_view_key(deletion, mapping):
            try:
                view = known.get(key)
                if view and deletion and deletion.uri:
                    if key != live_key:
                        locate_vector(directory, deletion.uri).stat()
                    elif deletion.uri in changed_vectors or (previous or record).view_problem:
                        view = None
                if view is None or (key == live_key and _lacks_bitmap(view)):
                    view = create_view(file, deletion, mapping, directory)
                if deletion and deletion.uri and deletion not in recent:
                    view = release_bitmap(view, deletion, file.stop)
                views[key] = view
            except _ERRORS as error:
                problem = _describe_error(error) if key == live_key else problem
    earlier = [(key, x) for key, x in known.items() if not (key in views or _lacks_bitmap(x))]
    del earlier[:-_KEPT_VIEW_COUNT]
    ordered = sorted(views.items(), key=lambda item: item[0] == live_key)
    return replace(record, views=(*earlier, *ordered), live_view=live_key, view_problem=problem)


def find_version_block(record: ScanRecord, directory: Path, log: DeltaLog) -> BlockFile | None:
    """Return the block that the file of `record` has in `log`, if the worker holds it."""
    assert record.file
    deletion = log.live_files[record.file.path].deletion
    if not (key := compute_view_key(deletion, log.mapping)):
        return record.file
    with suppress(*_ERRORS):
        view = dict(record.views).get(key) or create_view(
            record.file, deletion, log.mapping, directory
        )
        return next((x for x in record.list_blocks() if x.block_id == view.block_id), None)
    return None


def create_view(
    file: BlockFile, deletion: Deletion | None, mapping: TableMetadata | None, directory: Path
) -> BlockFile:
    """Return the block of `file`. As without a mapping, it lacks a column that was added later."""
    if mapping:
        field_ids = {}
        if mapping.mapping_mode == "id":
            with open_regular_file(join_path(directory, file.path)) as descriptor:
                field_ids = read_field_ids(VerifiedFile(descriptor, file.size, file.checksums))
        schema, values = (
            create_table_schema("", mapping),
            get_logical_partitions(file.partitions, mapping),
        )
        columns = tuple(
            column
            for column in schema.columns
            if column.name in dict(values) or find_stored_name(column, schema, file, field_ids)
        )
        file = select_columns(file, replace(schema, columns=columns), field_ids, values)
    if deletion:
        file = delete_rows(
            file, read_vector(deletion, file.stop, partial(read_local_range, directory))
        )
    return file


def _lacks_bitmap(file: BlockFile) -> bool:
    return bool(file.view and file.view.vector)


def _adopt_views(previous: ScanRecord | None, file: BlockFile) -> dict[str, BlockFile]:
    """Return the earlier blocks of a file that was hashed again, if its bytes are the same."""
    if not (previous and previous.file and previous.file.block_id == file.block_id):
        return {}
    return {key: replace(view, signature=file.signature) for key, view in previous.views}


def _describe_error(error: Exception) -> str:
    if isinstance(error, ImportError):
        return "It has a deletion vector. Run `pip install 'fewround[delta]'`."
    cause = str(error)
    if isinstance(error, OSError):
        cause = f"its deletion vector or its footer cannot be read ({error.strerror})"
    return f"It cannot be used: {cause or 'it is being written'}. Finish the table's copy."

"""The messages of a refused commit. `remedies.py` adds the options that depend on the request."""

from collections.abc import Iterable, Iterator, Sequence
from heapq import nsmallest

from fewround.datasets.difference import Difference
from fewround.datasets.truncation import TruncatedList
from fewround.errors import abbreviate_names
from fewround.protocol.commit import Obstacle, ObstacleCode
from fewround.store.records import HeldBlock

_EXAMPLE_COUNT = 10
_MESSAGES: dict[ObstacleCode, str] = {
    "silent_members": (
        "These members did not answer, so their new files are unknown: {workers}. Start them, or "
        "remove them with `fewround dataset retire`."
    ),
    "stalled_scans": (
        "The scans of these workers make no progress, so their files are unknown: {workers}. Check "
        "their volumes for a hung mount, or stop them and run `fewround dataset retire`."
    ),
    "empty_members": (
        "These members have no files, and the request would also match a delivery that lacks "
        "their part of it: {workers}. Mount their volumes, restore their files, or "
        "remove them with `fewround dataset retire`."
    ),
    "too_few_workers": (
        "The dataset was created with --workers {expected}, but the number of workers with files "
        "is {found}. Start the others and finish the delivery."
    ),
    "unreadable_files": (
        "Some files cannot be read: {examples}. Deliver them again, or delete them."
    ),
    "missing_blocks": (
        "These committed files are on no worker that answered: {examples}. Restore them on any "
        "worker."
    ),
    "under_replicated": (
        "These new files are on fewer than {expected} workers, so a delivery is in progress: "
        "{examples}. Finish the delivery."
    ),
    "conflicting_versions": (
        "These paths have different bytes on different workers: {examples}. Finish the delivery. "
        "If each worker names its files independently, the dataset must be created with "
        "--worker-local-paths before its first snapshot, and --files must name each version as "
        "WORKER:PATH with its hash."
    ),
    "duplicate_files": (
        "These new files have the same bytes under different paths: {examples}. Delete all copies "
        "but one, or have --files list only one of them. If they are distinct records, write them "
        "with Parquet metadata that differs, and add --allow-repeats GLOB."
    ),
    "linked_files": (
        "These new files are links to others, with other partition values: {examples}. Delete the "
        "links, or begin their names with '.'. If each path must count, add --allow-repeats GLOB."
    ),
    "hidden_partitions": (
        "These new files have a partition column that begins with '_', which the other files lack: "
        "{examples}. To hide a directory, begin its name with '.'. To add the column, pass "
        "--column-type NAME=TYPE."
    ),
    "missing_parts": (
        "A _committed_ID marker lists these parts, but no worker has them: {examples}. Finish the "
        "delivery. To commit without them, state the result."
    ),
    "outdated_table": (
        "Only workers without the current Delta log add or remove these files: {examples}. Finish "
        "the copy of the current table, with its _delta_log. To accept these changes, pass "
        "--reinstate GLOB."
    ),
    "mixed_table_versions": (
        "The copies of a Delta table differ, and no version has these files together with the "
        "others: {examples}. Finish the copy of the current table, with its _delta_log. If the "
        "copies have become separate tables, or these files belong to no table, pass a whole "
        "--files list. If all members answer and all files are readable, --expect-rows N with the "
        "rows of all workers' tables and plain files also suffices."
    ),
    "changed_table_files": (
        "These live files differ from their committed versions, although a Delta table never "
        "changes a file: {examples}. Restore them and _delta_log from an intact copy. If they are "
        "intact, list their hashes in --files."
    ),
    "tombstoned_versions": (
        "These paths have only a version that an earlier commit replaced or removed, as on an old "
        "disk: {examples}. Restore the current version."
    ),
    "superseded_copies": (
        "These committed files have new bytes at a path that they had before, and the old bytes "
        "still exist: {examples}. Taking both could count rows twice. Delete the old copies. "
        "To keep both, count both in --expect-rows, or list both in --files."
    ),
    "ambiguous_replicas": (
        "These small new files have equal bytes on more workers than --replicas, and would count "
        "once: {examples}. If they are distinct records, write them again with a column or "
        "Parquet metadata that differs between the workers."
    ),
    "unconfirmed_versions": (
        "These paths have other bytes, which may be an earlier or a damaged version, while a "
        "holder of the committed version is silent or has no files: {examples}. Start that holder "
        "with its volume."
    ),
    "damaged_files": (
        "These files have other bytes than their committed versions, but the same modification "
        "time and row count, as after a disk error: {examples}. Restore the committed versions."
    ),
    "skipped_files": (
        "The incremental list omits these new files, which are not later than its own, so an "
        "earlier delivery may be uncommitted: {examples}. Commit that delivery first, add them to "
        "the list, or delete them."
    ),
    "incomplete_removal": (
        "These files match --remove and are gone from some of their workers, but not from all: "
        "{examples}. Delete or restore the copies."
    ),
    "incomplete_rewrite": (
        "These committed files have lost some of their copies, as after a rewrite whose deletion "
        "missed a copy: {examples}. If new files replace them, delete the remaining copies or name "
        "them in --remove. Otherwise restore them."
    ),
    "column_type": (
        "Column {column!r} has {expected}. These files have {found}, which does not convert to it "
        "without loss or ambiguity: {examples}. Deliver them again with the dataset's type. To "
        "change the type of the whole column, add --column-type {column}=TYPE, where TYPE is "
        "number, boolean, text, date, timestamp, timestamp:ZONE or an order such as 'low<high'."
    ),
    "unknown_column": "--column-type names {column!r}, which no file has with a usable type.{hint}",
    "stale_parent": (
        "The commit's parent is snapshot {expected}, but the latest is {found}, and it would "
        "change {examples}. If the commit is delayed or repeated, discard it. "
        "Otherwise check the changes with --dry-run, and commit with --parent {found}."
    ),
    "reused_key": (
        "The idempotency key belongs to snapshot {found}, and these files have changed since: "
        "{examples}. If they are a finished delivery, commit it with a new --idempotency-key."
    ),
    "unlisted_files": (
        "These committed files are not in --files, and are not known to be deleted: {examples}. If "
        "the list is from an earlier delivery, discard it."
    ),
    "fewer_rows": (
        "These files have fewer rows than their committed versions, as after a writer's failure: "
        "{examples}. Deliver them again."
    ),
    "no_rows": (
        "The snapshot would have no rows, as after an export that failed and counted its own empty "
        "output. It would lose these files: {examples}. Deliver them again."
    ),
    "older_versions": (
        "These files were modified before their committed versions, as on a restored disk: "
        "{examples}. Restore the current versions."
    ),
    "omitted_files": (
        "These files have arrived and would add no rows, because their bytes are committed under "
        "another path or were removed by an earlier commit: {examples}. Delete the extra copies, "
        "or name a removed file in --reinstate to take it back."
    ),
    "temporary_files": (
        "A writer's temporary files exist, so a delivery is running or has failed: {examples}. "
        "Wait for the writer. If it has failed, repeat the delivery to its end, and then delete "
        "what remains of these. If they are finished, rename them, or declare a partition column "
        "such as _temp_band with --column-type NAME=TYPE."
    ),
    "incomplete_pieces": (
        "These pieces from `fewround block split` cover only part of a file that is not "
        "committed: {examples}. Deliver the other pieces, or delete these."
    ),
    "unexpected_row_count": (
        "The snapshot would have {found:,} rows, but --expect-rows is {expected:,}. "
        "Finish the delivery, or have the producer count its rows again."
    ),
    "missing_listed_files": (
        "These entries of --files are on no worker that answered: {examples}. "
        "Finish the delivery, or correct the list."
    ),
}


def create_obstacle(
    code: ObstacleCode,
    *,
    paths: Iterable[str] = (),
    workers: Iterable[str] = (),
    examples: Iterable[str] = (),
    columns: Iterable[str] = (),
    **values: int | str,
) -> Obstacle:
    # `sorted` would block the event loop from a thread, with the millions of a first commit.
    sorted_workers, texts = tuple(sorted(set(workers))), list(examples)
    texts[:_EXAMPLE_COUNT] = nsmallest(_EXAMPLE_COUNT, texts)
    sorted_paths = tuple(TruncatedList[str](str).add_items(set(paths)).list_items())
    message = _MESSAGES[code].format(
        examples=abbreviate_names(texts, _EXAMPLE_COUNT),
        workers=abbreviate_names(sorted_workers),
        **values,
    )
    return Obstacle(code, message, sorted_paths, sorted_workers, tuple(columns))


def create_block_obstacle(
    code: ObstacleCode, blocks: Sequence[HeldBlock], preposition: str = "on", **values: int
) -> Obstacle:
    """Return an obstacle that names each block's locations and holders."""
    return create_obstacle(
        code,
        columns=(),
        paths=(location for block in blocks for location in block.get_locations()),
        workers=(worker for block in blocks for worker in block.holders),
        examples=(
            f"{' = '.join(block.get_locations())} ({preposition} {', '.join(block.holders)})"
            for block in blocks
        ),
        **values,
    )


def create_file_obstacle(code: ObstacleCode, files: Sequence[tuple[str, str, str]]) -> Obstacle:
    """Return an obstacle that names each file's path, worker and, unless it is empty, problem."""
    return create_obstacle(
        code,
        paths=(path for path, _, _ in files),
        workers=(worker for _, worker, _ in files),
        examples=(
            f"{path} on {worker}" + (f" ({problem.rstrip('.')})" if problem else "")
            for path, worker, problem in files
        ),
    )


def report_blocks(code: ObstacleCode, blocks: Iterable[HeldBlock]) -> Iterator[Obstacle]:
    if listed := list(blocks):
        yield create_block_obstacle(code, listed)


def create_deletion_obstacle(
    difference: Difference, code: ObstacleCode, keys: list[str]
) -> Obstacle:
    def describe_loss(key: str) -> str:
        if key in difference.previous and (workers := difference.list_lost_holders(key)):
            return f"gone from {', '.join(sorted(workers))}"
        return f"fewer than {difference.dataset.replica_count} copies"

    blocks = [difference.replicas.blocks[key] for key in keys]
    return create_obstacle(
        code,
        paths=(location for block in blocks for location in block.get_locations()),
        workers=(worker for block in blocks for worker in block.holders),
        examples=(
            f"{' = '.join(block.get_locations())} ({describe_loss(key)}; "
            f"still on {', '.join(block.holders)})"
            for key, block in zip(keys, blocks, strict=True)
        ),
    )


def describe_versions(versions: Iterable[HeldBlock]) -> str:
    return "; ".join(sorted(f"{block.id} on {', '.join(block.holders)}" for block in versions))

"""The messages of a refused commit."""

from collections.abc import Iterable, Sequence

from msgspec.structs import replace

from fewround.coordinator.commit_deletions import Deletion
from fewround.errors import abbreviate_names
from fewround.protocol.commit import Obstacle, ObstacleCode, UnreadableFile
from fewround.store.records import HeldBlock

_CONFIRMATION = "show that nothing is missing with --expect-rows N or --files LIST"
_DELETION_REMEDY = (
    "If the new files replace them, delete the remaining copies or add --remove GLOB, and commit "
    "with --expect-rows N."
)
_MESSAGES: dict[ObstacleCode, str] = {
    "silent_members": (
        "These members did not answer, so their new files are unknown: {workers}. Start them, "
        f"remove them with `fewround dataset retire`, or {_CONFIRMATION}."
    ),
    "stalled_scans": (
        "The scans of these workers make no progress, so their files are unknown: {workers}. "
        "Check their volumes for a hung mount, remove them with `fewround dataset retire`, or "
        f"{_CONFIRMATION}."
    ),
    "too_few_workers": (
        "The dataset was created with --workers {expected}, but the number of workers with files "
        f"is {{found}}. Start the others and finish the delivery, or {_CONFIRMATION}."
    ),
    "unreadable_files": (
        f"Some files cannot be read: {{examples}}. Replace or delete them, or {_CONFIRMATION}."
    ),
    "missing_blocks": (
        "These committed files are on no worker that answered: {examples}. Restore them on any "
        "worker, or confirm their removal with --remove GLOB, --expect-rows N or --files LIST."
    ),
    "under_replicated": (
        "These new files are on fewer than {expected} workers, so a delivery is in progress: "
        "{examples}. Finish the delivery, or list the dataset's files with --files LIST."
    ),
    "conflicting_versions": (
        "These paths have different bytes on different workers: {examples}. Finish the delivery. "
        "If each worker names its files independently, create the dataset with "
        "--worker-local-paths."
    ),
    "duplicate_files": (
        "These new files have the same bytes under different paths: {examples}. Delete all copies "
        "but one, or list only one of them with --files LIST."
    ),
    "tombstoned_versions": (
        "These paths have only a version that an earlier commit replaced or removed, as on an old "
        "disk: {examples}. Restore the current version, or roll back with --reinstate GLOB."
    ),
    "superseded_copies": (
        "These committed files have new bytes at a path that they had before, and the old bytes "
        "still exist: {examples}. Taking both could count rows twice. Delete the old copies, drop "
        "them with --remove GLOB, or state the result with --expect-rows N or --files LIST."
    ),
    "incomplete_removal": (
        "These files match --remove and are gone from some of their workers, but not from all: "
        "{examples}. Delete or restore the copies, or state the result with --expect-rows N or "
        "--files LIST."
    ),
    "incomplete_rewrite": (
        "The commit adds files while these committed files are gone from some of their last "
        "holders, so a rewrite under new names could count rows twice: {examples}. "
        f"{_DELETION_REMEDY} Otherwise restore them, or state the result with --expect-rows N or "
        "--files LIST."
    ),
    "repeated_rows": (
        "These new files have exactly the rows of committed files, as before a compaction deletes "
        "its input: {examples}. Finish the compaction and commit with the unchanged --expect-rows, "
        "or state the result with --expect-rows N or --files LIST."
    ),
    "comparison_failed": (
        "Some new files have as many rows as committed ones, as in an unfinished compaction, and "
        "their rows could not be compared: {examples}. Commit again, or state the result with "
        "--expect-rows N or --files LIST."
    ),
    "incomplete_pieces": (
        "These pieces from `fewround block split` cover only part of a file that is not "
        "committed: {examples}. Deliver the other pieces, or delete these."
    ),
    "unexpected_row_count": (
        "The snapshot would have {found:,} rows, but --expect-rows is {expected:,}. "
        "Finish the delivery, or correct the number."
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
    **numbers: int,
) -> Obstacle:
    sorted_workers = tuple(sorted(set(workers)))
    message = _MESSAGES[code].format(
        examples=abbreviate_names(sorted(examples)),
        workers=abbreviate_names(sorted_workers),
        **numbers,
    )
    return Obstacle(code, message, tuple(sorted(set(paths))), sorted_workers)


def create_block_obstacle(
    code: ObstacleCode, blocks: Sequence[HeldBlock], preposition: str = "on", **numbers: int
) -> Obstacle:
    """Return an obstacle that names each block's locations and holders."""
    return create_obstacle(
        code,
        paths=(location for block in blocks for location in block.get_locations()),
        workers=(worker for block in blocks for worker in block.holders),
        examples=(
            f"{' = '.join(block.get_locations())} ({preposition} {', '.join(block.holders)})"
            for block in blocks
        ),
        **numbers,
    )


def create_deletion_obstacle(deletions: Sequence[Deletion]) -> Obstacle:
    return create_obstacle(
        "incomplete_rewrite",
        paths=(path for deletion in deletions for path in deletion.block.get_locations()),
        workers=(worker for deletion in deletions for worker in deletion.block.holders),
        examples=map(_describe_deletion, deletions),
    )


def create_row_count_obstacle(found: int, expected: int, deletions: Sequence[Deletion]) -> Obstacle:
    """Name the `deletions` if there are too many rows, since their copies are the likely cause."""
    obstacle = create_obstacle("unexpected_row_count", found=found, expected=expected)
    if found < expected or not deletions:
        return obstacle
    row_count = sum(deletion.block.row_count for deletion in deletions)
    message = (
        f"{obstacle.message} The total includes {row_count:,} rows of committed files that are "
        "gone from some of their last holders: "
        f"{abbreviate_names(sorted(map(_describe_deletion, deletions)))}. {_DELETION_REMEDY}"
    )
    return replace(create_deletion_obstacle(deletions), code=obstacle.code, message=message)


def _describe_deletion(deletion: Deletion) -> str:
    return (
        f"{' = '.join(deletion.block.get_locations())} (gone from "
        f"{', '.join(sorted(deletion.workers))}; still on {', '.join(deletion.block.holders)})"
    )


def create_unreadable_obstacle(files: Sequence[UnreadableFile]) -> Obstacle:
    return create_obstacle(
        "unreadable_files",
        paths=(file.path for file in files),
        workers=(file.worker for file in files),
        examples=(f"{file.path} on {file.worker} ({file.message.rstrip('.')})" for file in files),
    )

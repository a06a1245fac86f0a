"""The delivery that a scan of plain files stands for. No I/O.

A scan only appends. A committed block leaves if `remove` matches it, which needs a row count.
"""

from array import array
from collections import defaultdict
from collections.abc import Container, Iterable, Iterator, Mapping
from itertools import chain
from typing import cast

import msgspec
import numpy as np

from fewround.block_ids import ID_TYPE, iterate_ids
from fewround.datasets.disk_changes import DiskChanges
from fewround.datasets.globs import match_globs
from fewround.datasets.obstacles import Example, describe_block, describe_path, report_examples
from fewround.datasets.path_index import PathIndex
from fewround.datasets.resolution import Resolution
from fewround.datasets.scan_checks import (
    PathFindings,
    check_silent_members,
    check_workers,
    iterate_linked_files,
    iterate_missing_parts,
    iterate_vacated_blocks,
    iterate_withdrawn_blocks,
)
from fewround.protocol.api import CommitRequest
from fewround.protocol.commit import Obstacle
from fewround.protocol.deliveries import Addition, Delivery
from fewround.store.records import DatasetRecord, HeldBlock

# Independent writers can produce equal bytes for so few rows. A larger equal file is a replica.
_MAXIMUM_COINCIDENT_ROW_COUNT = 1000
COINCIDENCE_CAUSE = "These small files have equal bytes on more workers than --replicas"
REPLICA_CAUSE = (
    "Without --expect-rows, these new files may correct another worker's file of the same name"
)
PIECE_CAUSE = "These files were committed as pieces, so --remove cannot match their own paths"
_BATCH_SIZE = 2**13  # additions that are objects at once
_decode_additions = msgspec.msgpack.Decoder(list[Addition]).decode

# By cause, its examples.
Ambiguities = Mapping[str, Iterable[Example]]


def report_ambiguities(ambiguities: Ambiguities) -> list[Obstacle]:
    """Return one obstacle with all causes that have examples, and the remedy for any of them."""
    parts = [
        obstacle
        for cause, examples in ambiguities.items()
        for obstacle in report_examples("ambiguous_changes", cause, examples)
    ]
    if not parts:
        return []
    message = " ".join(part.message for part in parts) + (
        " The disks do not show what is intended, so state it: run `fewround dataset commit` with "
        "this commit's options and `--dry-run --output FILE`, review FILE, and commit it with "
        "`--delivery FILE`."
    )
    paths = sorted({path for part in parts for path in part.paths})
    workers = sorted({worker for part in parts for worker in part.workers})
    return [Obstacle("ambiguous_changes", message, tuple(paths), tuple(workers))]


def iterate_new_blocks(
    request: CommitRequest, changes: DiskChanges
) -> Iterator[tuple[str, HeldBlock]]:
    """Yield the held blocks that no snapshot has had, and those that `request` reinstates."""
    yield from changes.iterate_held("new")
    for key in changes.get_keys("removed") if request.reinstate else ():
        if match_globs(request.reinstate, changes.replicas.list_names(key)):
            yield key, changes.replicas.active_blocks[key]


def iterate_lost_blocks(
    request: CommitRequest, changes: DiskChanges
) -> Iterator[tuple[str, HeldBlock]]:
    """Yield the committed blocks that all members answer without.

    A revert moves no file. With a row count, a retained file suffices for a block that it restored.
    """
    replicas = changes.replicas
    if replicas.silent_workers or not changes.get_keys("absent"):
        return iter(())
    records = () if request.expect_rows is None else replicas.dataset.deliveries.values()
    packed = b"".join(record.restored_ids for record in records)
    restored = set(iterate_ids(np.frombuffer(packed, ID_TYPE)))
    return (
        (key, block)
        for key, block in changes.iterate_committed("absent")
        if not (key in restored and replicas.blocks.count_replicas(key))
    )


def may_coincide(dataset: DatasetRecord, block: HeldBlock, copy_count: int) -> bool:
    """Return whether the copies of a new block may be distinct records of several writers."""
    is_small = 0 < block.row_count <= _MAXIMUM_COINCIDENT_ROW_COUNT
    return dataset.worker_local_paths and is_small and copy_count > dataset.replica_count


def iterate_coincident_copies(changes: DiskChanges) -> Iterator[tuple[str, HeldBlock]]:
    """Yield the committed blocks for which a further holder's file may be distinct records.

    A file that is named after the block's id is the copy of a plan, and no writer's.
    """
    dataset = changes.replicas.dataset
    for key, held in changes.iterate_held("relocated") if dataset.worker_local_paths else ():
        writers = {name.partition(":")[0] for name in held.locations if held.id not in name}
        is_extended = not writers.issubset(changes.blocks[key].holders)
        if is_extended and may_coincide(dataset, held, len(writers)):
            yield key, held


def may_correct_replica(
    request: CommitRequest, block: HeldBlock, paths: PathIndex, removed: Container[str]
) -> bool:
    """Return whether a new worker-local file may have replaced a copy that no commit has seen."""
    if request.expect_rows is not None or not block.row_count:
        return False
    names = {location.partition(":")[2] for location in block.locations}
    kept = (old for name in names for old in paths.find_blocks(name) if old.id not in removed)
    return any(set(block.locations).isdisjoint(old.locations) for old in kept)


def iterate_piece_labels(
    globs: Iterable[str], changes: DiskChanges, removed: Mapping[str, HeldBlock]
) -> Iterator[Example]:
    """Yield the kept blocks whose path is a piece's, unless each glob is a block's own location."""
    pieces = changes.replicas.active.pieces
    keys, names = (
        {*pieces, *changes.get_keys("absent")},
        map(HeldBlock.get_locations, removed.values()),
    )
    if not keys or set(chain.from_iterable(names)).issuperset(globs):
        return
    for key in keys:
        if key not in removed and (block := changes.blocks.get(key)):
            piece_paths = [path for _, path, _ in pieces.get(key, ())]
            if block.path in piece_paths or f"piece-{key}-" in block.path:
                yield describe_block(block)


def resolve_scan(
    request: CommitRequest, changes: DiskChanges, paths: PathIndex, has_table_changes: bool = False
) -> Resolution:
    """Return the delivery of all new files. With obstacles, it has the disks' apparent changes."""
    return _ScanResolver(request, changes, paths).resolve(has_table_changes)


class _Additions:
    """A list that is encoded in batches, because a first commit has millions of additions."""

    def __init__(self) -> None:
        self._batches: list[bytes] = []
        self._recent: list[Addition] = []

    def __len__(self) -> int:
        return _BATCH_SIZE * len(self._batches) + len(self._recent)

    def __iter__(self) -> Iterator[Addition]:
        return chain(chain.from_iterable(map(_decode_additions, self._batches)), self._recent)

    def append(self, addition: Addition) -> None:
        self._recent.append(addition)
        if len(self._recent) == _BATCH_SIZE:
            # A copy, because the encoder leaves spare capacity in its result.
            self._batches.append(bytes(memoryview(msgspec.msgpack.encode(self._recent))))
            self._recent = []


class _ScanResolver:
    def __init__(self, request: CommitRequest, changes: DiskChanges, paths: PathIndex) -> None:
        self._request, self._changes, self._paths = request, changes, paths
        self._replicas, self._dataset = changes.replicas, changes.replicas.dataset
        self._has_count = request.expect_rows is not None
        self._removed = changes.find_matches(request.remove, paths)
        self._findings = PathFindings(request, changes)
        self._additions = _Additions()
        self._path_hashes = array("q")  # of the additions with rows
        self._renamed: set[str] = set()
        self._replaced: dict[str, HeldBlock] = {}  # the kept blocks whose path has a new file
        self._ambiguities: defaultdict[str, list[Example]] = defaultdict(list)
        self._unfinished: list[Example] = []

    def resolve(self, has_table_changes: bool) -> Resolution:
        self._add_files()
        lost = dict(iterate_lost_blocks(self._request, self._changes))
        # The loss of a file without rows changes no result, so it needs no statement.
        self._removed |= {key: block for key, block in lost.items() if not block.row_count}
        obstacles = self._check_completion(
            bool(has_table_changes or self._additions or self._removed)
        )
        obstacles = obstacles or report_ambiguities(self._list_ambiguities(lost))
        removals = {*self._removed, *self._renamed}
        if obstacles:
            self._propose_reinstatements({**lost, **self._removed})
            removals.update(lost, self._replaced)
        delivery = Delivery(
            dataset=self._dataset.name,
            additions=cast(tuple[Addition, ...], self._additions),
            removals=tuple(sorted(removals)),
            reinstate=("*",),  # `_additions` has only those that the request reinstates
        )
        return Resolution(delivery, obstacles)

    def _add_files(self) -> None:
        """Add the new blocks, and the moved ones under their new paths."""
        changes, replicas = self._changes, self._replicas
        moved = {
            key: held for key, held in changes.iterate_held("moved") if key not in self._removed
        }
        has_parent, vacated = bool(changes.blocks), set[str]()
        for key, block in iterate_new_blocks(self._request, changes):
            self._findings.add_block(block)
            if self._check_copies(key, block):
                self._add_block(block)
                for old in self._find_kept_blocks(block.get_locations()) if has_parent else ():
                    if self._has_count and old.id in moved:  # the count confirms a rotation
                        vacated.add(old.id)
                    else:
                        self._replaced[old.id] = old
                if (
                    has_parent
                    and replicas.has_local_paths
                    and may_correct_replica(self._request, block, self._paths, self._removed)
                ):
                    self._ambiguities[REPLICA_CAUSE].append(describe_block(block))
        for key, held in moved.items():
            # A lagging replica's name for a block must not replace its path.
            is_complete = len(held.holders) >= self._dataset.replica_count
            if key not in self._replaced and (is_complete or key in vacated):
                self._renamed.add(key)
                self._add_block(held)
        for held in map(moved.__getitem__, self._renamed):
            names = held.locations if replicas.has_local_paths else [held.path]
            for old in self._find_kept_blocks(names):
                if old.id not in self._renamed:
                    self._replaced[old.id] = old
        if not replicas.has_local_paths:
            self._omit_conflicts()

    def _add_block(self, block: HeldBlock) -> None:
        self._additions.append(Addition(block.id, block.path))
        if block.row_count:
            self._path_hashes.append(hash(block.path))

    def _find_kept_blocks(self, names: Iterable[str]) -> Iterator[HeldBlock]:
        blocks = chain.from_iterable(map(self._paths.find_blocks, names))
        return (block for block in blocks if block.id not in self._removed)

    def _omit_conflicts(self) -> None:
        """Report each path that has several additions with rows, and keep only its first."""
        hashes = np.sort(self._path_hashes)
        if not (repeated := set(hashes[1:][hashes[1:] == hashes[:-1]].tolist())):
            return
        cause = (
            "These paths have different bytes on different workers, which is normal only in a "
            "dataset that was created with --worker-local-paths"
        )
        additions, self._additions = self._additions, _Additions()
        held, first_blocks = self._replicas.active_blocks, dict[str, HeldBlock]()  # by path
        for addition in additions:
            block = held.get(addition.block_id) if hash(addition.path) in repeated else None
            if block and (first := first_blocks.setdefault(addition.path, block)) is not block:
                self._ambiguities[cause] += describe_block(first), describe_block(block)
            else:
                self._additions.append(addition)

    def _check_copies(self, key: str, block: HeldBlock) -> bool:
        """Record what is wrong with a new block's files. Return whether they have all its rows."""
        replicas, required = self._replicas, self._dataset.replica_count
        replica_count = len(block.holders)
        if key in replicas.active.pieces:
            replica_count = replicas.active_blocks.count_replicas(key)
        if replica_count < required:
            self._unfinished.append(describe_block(block))
        is_stated = self._has_count and replicas.has_local_paths
        if block.locations and len(replicas.list_paths(block)) > 1 and not is_stated:
            cause = "These new files have the same bytes under different paths"
            self._ambiguities[cause].append(describe_block(block))
        elif not is_stated and may_coincide(self._dataset, block, replica_count):
            self._ambiguities[COINCIDENCE_CAUSE].append(describe_block(block))
        return replica_count > 0

    def _check_completion(self, has_changes: bool) -> list[Obstacle]:
        """Return the obstacles that end with a running delivery, or with a worker's absence."""
        obstacles = self._findings.check_temporary_files()
        if not (self._has_count and has_changes):
            remedy = "Start them, or state the change with --expect-rows N."
            if self._has_count:
                remedy = "The other members show no change, so start these, or retire them."
            obstacles += check_silent_members(self._replicas, remedy)
        if not (self._has_count and (has_changes or self._dataset.latest_snapshot)):
            obstacles += check_workers(self._replicas)
        if self._has_count or obstacles:
            return obstacles
        return report_examples(
            "unfinished_delivery",
            f"These new files are not whole on {self._dataset.replica_count} of the workers",
            self._unfinished,
            "Finish the delivery, or state its result with --expect-rows N.",
        ) + report_examples(
            "unfinished_delivery",
            "A _committed_ID marker lists these parts, but no worker has them",
            iterate_missing_parts(self._changes, self._paths),
            "Finish the delivery, or state its result with --expect-rows N.",
        )

    def _list_ambiguities(self, lost: Mapping[str, HeldBlock]) -> Ambiguities:
        changes, request = self._changes, self._request

        def describe_kept(items: Iterable[tuple[str, HeldBlock]], text: str) -> Iterator[Example]:
            for key, block in items:
                if block.row_count and key not in self._removed and key not in self._replaced:
                    yield describe_block(block, text)

        ambiguities: dict[str, Iterable[Example]] = {
            **self._ambiguities,
            "These committed paths have new bytes, and --remove does not match them": (
                describe_block(block, "last on") for block in self._replaced.values()
            ),
            "These committed files are on no worker, and --remove does not match them": (
                describe_kept(lost.items(), "last on")
            ),
            PIECE_CAUSE: iterate_piece_labels(request.remove, changes, self._removed),
            "These new files are links to others, with other partition values": (
                iterate_linked_files(changes, request.allow_repeats)
            ),
            "These new files have a partition column that begins with '_', which the others lack": (
                self._findings.iterate_hidden_partitions()
            ),
        }
        if self._has_count:
            return ambiguities
        ambiguities[COINCIDENCE_CAUSE] = chain(
            ambiguities.get(COINCIDENCE_CAUSE, ()),
            describe_kept(iterate_coincident_copies(changes), "on"),
        )
        added = {item.block_id for item in self._additions} if request.reinstate else set()
        removed = (item for item in changes.iterate_held("removed") if item[0] not in added)
        degraded = (item for item in changes.iterate_held("degraded") if item[0] not in lost)
        new_paths = (item.path for item in self._additions if item.block_id not in self._renamed)
        return ambiguities | {
            "Without --expect-rows, new files may replace these, which have left a holder": (
                describe_kept(iterate_vacated_blocks(changes, new_paths), "no longer on")
            ),
            "These committed files have been removed or retained, and only their pieces remain": (
                describe_kept(iterate_withdrawn_blocks(changes), "on")
            ),
            "--remove needs --expect-rows, and matches these files": (
                describe_path(block.path) for block in self._removed.values() if block.row_count
            ),
            "Without --expect-rows, these committed files need more holders": (
                describe_kept(degraded, "only on")
            ),
            "Without --expect-rows, these removed files may have been delivered again": (
                describe_kept(removed, "on")
            ),
            "Without --expect-rows, these copies of committed files may be new deliveries": (
                describe_kept(changes.iterate_held("duplicated"), "on")
            ),
        }

    def _propose_reinstatements(self, vacated: Mapping[str, HeldBlock]) -> None:
        """Add each removed block that is the only file at the path of a `vacated` one."""
        names = set(chain.from_iterable(block.get_locations() for block in vacated.values()))
        taken = {item.path for item in self._additions} if names else set()
        for _, block in self._changes.iterate_held("removed") if names else ():
            if block.path not in taken and not names.isdisjoint(block.get_locations()):
                taken.add(block.path)
                self._additions.append(Addition(block.id, block.path))

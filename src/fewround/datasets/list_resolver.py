"""The delivery that a list of files stands for. No I/O.

An entry with a hash names its block. One without restricts the scan to its path.
"""

import re
from collections import Counter, defaultdict
from collections.abc import Iterator, Mapping
from itertools import chain

from fewround.datasets.disk_changes import DiskChanges
from fewround.datasets.obstacles import (
    Example,
    describe_block,
    describe_file,
    describe_path,
    report_examples,
)
from fewround.datasets.path_index import PathIndex
from fewround.datasets.resolution import Resolution
from fewround.datasets.scan_checks import PathFindings, check_silent_members
from fewround.datasets.scan_resolver import (
    COINCIDENCE_CAUSE,
    PIECE_CAUSE,
    REPLICA_CAUSE,
    Ambiguities,
    iterate_coincident_copies,
    iterate_lost_blocks,
    iterate_new_blocks,
    iterate_piece_labels,
    may_coincide,
    may_correct_replica,
    report_ambiguities,
)
from fewround.protocol.api import CommitRequest
from fewround.protocol.block_table import get_identity
from fewround.protocol.commit import Obstacle
from fewround.protocol.deliveries import Addition, Delivery
from fewround.store.records import HeldBlock

# Documents, checksums and markers, which are no interrupted copy of a data file.
_SIDECAR_PATH = re.compile(
    r"(\.(txt|md|rst|pdf|html|log|json|ya?ml|toml|xml|crc|md5|sha\d+|md5sum|sig|asc|ok|ready)"
    r"|(^|[/.])(readme|licen[cs]e|manifest|(md5|sha\d+)sums|success|done))$",
    re.IGNORECASE,
)


def has_all_hashes(request: CommitRequest) -> bool:
    return request.files is not None and all(request.files.values())


def resolve_list(request: CommitRequest, changes: DiskChanges, paths: PathIndex) -> Resolution:
    """Return the delivery of `request.files`. With obstacles, it has the apparent changes."""
    return _ListResolver(request, changes, paths).resolve()


class _ListResolver:
    def __init__(self, request: CommitRequest, changes: DiskChanges, paths: PathIndex) -> None:
        self._request, self._changes, self._paths = request, changes, paths
        self._replicas, self._parent = changes.replicas, changes.blocks
        self._workers = {*self._replicas.dataset.members, *self._replicas.inventories}
        self._removed = changes.find_matches(request.remove, paths)
        self._listed: dict[str, Addition] = {}  # by identity
        self._overwritten: dict[str, HeldBlock] = {}  # those whose path has another stated hash
        self._contested: dict[str, HeldBlock] = {}  # those whose path has a new file, and no hash
        self._copy_counts = Counter[str]()  # by identity, the copies that the entries select
        self._missing: list[Example] = []
        self._ambiguities: defaultdict[str, list[Example]] = defaultdict(list)
        self._findings = PathFindings(request, changes)

    def resolve(self) -> Resolution:
        request, parent, listed = self._request, self._parent, self._listed
        self._select_blocks()
        stated = {*self._removed, *self._overwritten} - listed.keys()
        omitted = [] if request.incremental else [key for key in parent if key not in listed]
        added = {
            key: addition
            for key, addition in listed.items()
            if not (block := parent.get(key)) or block.path != addition.path
        }
        removals = {*stated, *omitted, *(key for key in added if key in parent)}
        obstacles = self._check_completion(bool(added or removals)) or report_ambiguities(
            self._list_ambiguities([key for key in omitted if key not in stated])
        )
        delivery = Delivery(
            dataset=self._replicas.dataset.name,
            additions=tuple(added.values()),
            removals=tuple(sorted(removals.union(self._contested) if obstacles else removals)),
        )
        return Resolution(delivery, obstacles)

    def _select_blocks(self) -> None:
        files = self._request.files or {}
        candidates: defaultdict[str, list[str]] = defaultdict(list)  # identities by name
        if not has_all_hashes(self._request):
            others = [self._changes.iterate_held(kind) for kind in ("moved", "duplicated")]
            if self._replicas.has_local_paths:  # a replica may have arrived since the last commit
                others.append(self._changes.iterate_held("relocated"))
            for key, _ in chain(iterate_new_blocks(self._request, self._changes), *others):
                for name in files.keys() & self._replicas.list_names(key):
                    candidates[name].append(key)
            for key in self._replicas.active.pieces:
                for name in (
                    files.keys() & self._replicas.list_names(key) if key in self._parent else ()
                ):
                    candidates[name].append(key)
        for name, block_id in files.items():
            if block_id:
                self._select_hash(name, block_id.lower())
            else:
                self._select_path(name, list(dict.fromkeys(candidates.get(name, ()))))

    def _select_hash(self, name: str, block_id: str) -> None:
        replicas, path = self._replicas, self._get_path(name)
        is_empty = block_id in self._parent.empty_ids or replicas.is_empty_id(block_id)
        self._add_entry(get_identity(block_id, path, 0 if is_empty else 1), block_id, path)
        self._copy_counts[block_id] += 1
        if (known := self._parent.get(block_id)) and known.path == path:
            return
        names = [name]
        if replicas.has_local_paths and name == path:  # other workers' files there are not its own
            held = replicas.active.whole.get(block_id)
            names = [item for item in (held.locations if held else ()) if item.endswith(f":{path}")]
        for old in chain.from_iterable(map(self._paths.find_blocks, names)):
            self._overwritten[old.id] = old

    def _select_path(self, name: str, candidates: list[str]) -> None:
        """Select the committed blocks at `name` that stay, and the other `candidates` at it."""
        replicas, path = self._replicas, self._get_path(name)
        committed = self._paths.find_blocks(name)
        others = [
            (key, block)
            for key, block in replicas.active_blocks.select_items(candidates)
            if key not in self._removed and all(old.id != key for old in committed)
        ]
        names = {location for _, block in others for location in block.get_locations()}
        selected = list(others)
        for old in committed:
            if old.id in self._removed or (others and self._is_rotated(old.id)):
                continue
            if others and not (replicas.has_local_paths and names.isdisjoint(old.locations)):
                self._contested[old.id] = old
            else:
                selected.append((old.id, old))
        for block_id in self._parent.empty_ids if not selected else ():
            if (key := get_identity(block_id, path, 0)) in self._parent:
                selected.append((key, self._parent[key]))
        if not selected:
            self._missing.append(describe_path(name))
        if len(others) > 1 and not replicas.has_local_paths:
            cause = "These paths have different bytes on different workers"
            self._ambiguities[cause] += (describe_block(block) for _, block in others)
            selected = selected[:1]
        for key, block in others if replicas.has_local_paths else ():
            is_new = key not in self._parent
            if is_new and may_correct_replica(self._request, block, self._paths, self._removed):
                self._ambiguities[REPLICA_CAUSE].append(describe_block(block))
        for key, block in selected:
            self._add_entry(key, block.id, path)
            if key not in self._parent:
                self._copy_counts[key] += 1 if name != path else len(block.holders)
                self._findings.add_block(block)

    def _is_rotated(self, key: str) -> bool:
        """Return whether the block has left its path, and the list has its file or its pieces."""
        active, files = self._replicas.active, self._request.files or ()
        is_moved = key not in active.whole or key in self._changes.get_keys("moved")
        return is_moved and not self._replicas.list_names(key).isdisjoint(files)

    def _add_entry(self, key: str, block_id: str, path: str) -> None:
        """A block may have several entries, for its pieces or for its worker-local replicas."""
        replicas, known = self._replicas, self._parent.get(key)
        is_split = key in replicas.active.pieces
        if known and is_split and key not in replicas.active.whole:
            names = {known.path, *known.locations}
            if names.isdisjoint(self._request.files or ()):  # a split changes no path
                path = known.path
        first = self._listed.setdefault(key, Addition(block_id, path))
        if first.path != path and not (is_split or replicas.has_local_paths):
            cause = "These listed files have the same bytes"
            self._ambiguities[cause].append(([path], (), f"{first.path} = {path}"))
        elif known and known.path == path:
            self._listed[key] = Addition(block_id, path)

    def _get_path(self, name: str) -> str:
        worker, separator, path = name.partition(":")
        is_location = self._replicas.has_local_paths and separator and worker in self._workers
        return path if is_location else name

    def _check_completion(self, has_changes: bool) -> list[Obstacle]:
        request, replicas = self._request, self._replicas
        obstacles = [] if has_all_hashes(request) else self._findings.check_temporary_files()
        if not (has_changes or has_all_hashes(request)):
            obstacles += check_silent_members(replicas, "Start them, or list the files' hashes.")
        elif self._may_skip_delivery() and (
            len(replicas.silent_workers) >= replicas.dataset.replica_count
        ):
            obstacles += check_silent_members(replicas, "Start them, or pass --expect-rows N.")
        return obstacles + report_examples(
            "missing_blocks",
            "No worker that answered has a new or a kept file at these paths of --files",
            self._missing,
            "Finish the delivery, or correct the list.",
        )

    def _may_skip_delivery(self) -> bool:
        """A failed step can leave a list empty, so only a row count confirms that."""
        request = self._request
        is_chained = request.previous is not None and bool(request.files or request.remove)
        return request.incremental and not is_chained and request.expect_rows is None

    def _list_ambiguities(self, omitted: list[str]) -> Ambiguities:
        """`omitted` are the committed blocks that a full list drops without another statement."""
        request, parent = self._request, self._parent
        lost = dict(iterate_lost_blocks(request, self._changes))
        kept_lost: Mapping[str, HeldBlock] = {}
        if not has_all_hashes(request) or (request.incremental and request.previous is None):
            dropped = {*self._removed, *self._overwritten, *self._contested, *omitted}
            kept_lost = {key: block for key, block in lost.items() if key not in dropped}
        deleted = {} if omitted and self._may_undo_append() else lost
        unlisted = (
            parent[key]
            for key in (omitted if request.previous is None else ())
            if key not in self._contested and not (key in deleted and self._are_mounted(lost[key]))
        )
        remedies = "--expect-rows" if request.previous else "--previous or --expect-rows"
        return {
            **self._ambiguities,
            COINCIDENCE_CAUSE: (
                map(describe_block, self._iterate_coincident_blocks())
                if request.expect_rows is None
                else ()
            ),
            PIECE_CAUSE: (
                iterate_piece_labels(request.remove, self._changes, self._removed)
                if request.incremental
                else ()
            ),
            "These committed paths have new bytes, without a hash in --files or a --remove": (
                describe_block(block, "last on") for block in self._contested.values()
            ),
            "These committed files are not in --files, may still exist, and no --remove matches": (
                describe_path(block.path) for block in unlisted if block.row_count
            ),
            "These committed files are on no worker, and --remove does not match them": (
                describe_block(block, "last on") for block in kept_lost.values() if block.row_count
            ),
            f"Without {remedies}, these unlisted files may have been skipped": (
                self._iterate_unlisted_files() if self._may_skip_delivery() else ()
            ),
        }

    def _iterate_coincident_blocks(self) -> Iterator[HeldBlock]:
        """Yield the listed blocks whose files on several workers may be distinct records."""
        replicas, files = self._replicas, self._request.files or {}
        for key, count in self._copy_counts.items():
            block = replicas.active.whole.get(key) if count > 1 else None
            if block and key not in self._parent and may_coincide(replicas.dataset, block, count):
                yield block
        for key, block in iterate_coincident_copies(self._changes):
            locations = set(block.locations).difference(self._parent[key].locations)
            if any(name in files or replicas.get_path(name) in files for name in locations):
                yield block

    def _may_undo_append(self) -> bool:
        """Return whether the list may be an earlier snapshot's: it has its size, and adds none."""
        summaries = (record.summary for record in self._replicas.dataset.snapshots.values())
        row_counts = {item.row_count for item in summaries if item.block_count == len(self._listed)}
        if not row_counts or any(key not in self._parent for key in self._listed):
            return False
        return sum(self._parent[key].row_count for key in self._listed) in row_counts

    def _are_mounted(self, block: HeldBlock) -> bool:
        """Return False if a last holder has no file at all, and so may lack its volume."""
        files = self._replicas.files
        return all(files[worker] for worker in block.holders if worker in files)

    def _iterate_unlisted_files(self) -> Iterator[Example]:
        """Yield the signs of a change that an incremental list does not have."""
        changes, files = self._changes, self._request.files or {}
        moved = (item for item in changes.iterate_held("moved") if item[0] in self._overwritten)
        for key, block in chain(
            changes.iterate_held("new"), changes.iterate_held("removed"), moved
        ):
            if block.row_count and key not in self._listed and key not in self._removed:
                yield describe_block(block)
        for file in self._replicas.unreadable:
            is_listed = file.path in files or f"{file.worker}:{file.path}" in files
            if not (is_listed or _SIDECAR_PATH.search(file.path)):
                yield describe_file(file.path, file.worker, file.message)
        for worker, inventory in self._replicas.inventories.items():
            yield from (describe_file(path, worker) for path in inventory.temporary_paths)

"""A list of copies in progress: where a file may go, and what each worker would then hold."""

from collections import Counter
from collections.abc import Iterable, Iterator, Set
from functools import partial
from operator import attrgetter

from fewround.datasets.disk_changes import DiskChanges
from fewround.placement.holders import Copies
from fewround.placement.restoration import Target, format_unique_path
from fewround.placement.zones import Zones
from fewround.protocol.commit import MAXIMUM_LISTED_FILE_COUNT, MissingFile
from fewround.protocol.datasets import Piece
from fewround.protocol.deliveries import RETAINED_DIRECTORY
from fewround.protocol.placement import CopyPlan, PlannedCopy, UnplannedBlock, UnplannedCause
from fewround.store.records import HeldBlock

_WHOLE_DIRECTORY = "."
_RETAINED_COPY_DIRECTORY = f"{RETAINED_DIRECTORY}/copies"


class CopyPlanner:
    """No copy goes to a path at which its target has a file, or at which it gets another one.

    A Delta table is copied whole, since its files are of no use without its log.
    """

    def __init__(self, changes: DiskChanges, zones: Zones, leaving_workers: Set[str]) -> None:
        self.changes, self.zones, self.replicas = changes, zones, changes.replicas
        self.targets = sorted(self.replicas.workers - leaving_workers)
        self.unplanned: list[UnplannedBlock] = []
        self.row_counts = Counter[str]()  # of the latest snapshot, by worker, after the copies
        holder_counts = Counter[tuple[str, ...]]()
        for key, block in self.replicas.active.whole.iterate_items():
            if key in changes.blocks:
                holder_counts[block.holders] += block.row_count
        for holders, row_count in holder_counts.items():
            self.row_counts.update(dict.fromkeys(holders, row_count))
        for key, pieces in self.replicas.active.pieces.items():
            for worker, _, piece in pieces if key in changes.blocks else ():
                self.row_counts[worker] += piece.stop - piece.start
        self._copies: dict[tuple[str, str], PlannedCopy] = {}  # by target and its path
        self._targets = {name: Target(name, changes) for name in self.targets}
        self._file_targets: set[str] = set()  # those that get single files
        self._table_sources: dict[str, str] = {}  # by target
        self._table_conflicts: set[tuple[str, str]] = set()  # each source and target

    @property
    def is_full(self) -> bool:
        return len(self._copies) + len(self.unplanned) >= MAXIMUM_LISTED_FILE_COUNT

    def is_table(self, worker: str) -> bool:
        return self.replicas.inventories[worker].is_table

    def list_holders(self, copies: Copies, pieces: Iterable[Piece | None]) -> set[str]:
        """Return the holders of `pieces`, with the workers that get a holder's whole table."""
        return self.include_table_targets({holder for piece in pieces for holder in copies[piece]})

    def include_table_targets(self, holders: set[str]) -> set[str]:
        return holders | {name for name, x in self._table_sources.items() if x in holders}

    def add_copy(
        self, key: str, block: HeldBlock, copies: Copies, pieces: list[Piece | None], target: str
    ) -> UnplannedCause | None:
        """Copy one of `pieces` to `target`, and add it to `copies`, or return why not."""
        cause: UnplannedCause | None = None
        for piece, source in self._iterate_sources(block, copies, pieces, target):
            if self.is_table(source):
                cause = self.add_table(source, target)
            else:
                file = MissingFile(copies[piece][source], block.id, source)
                if not (cause := self._add_file(key, block, piece, file, target)):
                    copies[piece][target] = ""  # a holder, but not a source
            if not cause:
                break
        return cause

    def create_plan(self, is_truncated: bool) -> CopyPlan:
        return CopyPlan(
            dataset=self.replicas.dataset.name,
            snapshot=self.replicas.dataset.latest_snapshot,
            copies=sorted(self._copies.values(), key=attrgetter("target", "source", "path")),
            unplanned=sorted(self.unplanned, key=attrgetter("path", "id")),
            is_truncated=is_truncated,
            silent_workers=self.replicas.silent_workers,
        )

    def _iterate_sources(
        self, block: HeldBlock, copies: Copies, pieces: list[Piece | None], target: str
    ) -> Iterator[tuple[Piece | None, str]]:
        """Prefer a table's latest version, then the committed path, then the zone of `target`."""

        def get_rank(paths: dict[str, str], holder: str) -> tuple[int, bool, bool]:
            log, zones = self.replicas.inventories[holder].table_log, self.zones
            is_remote = zones.get(holder) != zones.get(target)
            return -log.version if log else 1, paths[holder] != block.path, is_remote

        for piece in pieces:
            holders = sorted(holder for holder, path in copies[piece].items() if path)
            if block.table and any(map(self.is_table, holders)):
                holders = list(filter(self.is_table, holders))
            start = int(block.id, 16) % len(holders)  # equal holders share the reads
            for holder in sorted(
                holders[start:] + holders[:start], key=partial(get_rank, copies[piece])
            ):
                yield piece, holder

    def _add_file(
        self, key: str, block: HeldBlock, piece: Piece | None, file: MissingFile, target: str
    ) -> UnplannedCause | None:
        if self.is_table(target) or target in self._table_sources:
            return "other_files"
        is_latest, path = key in self.changes.blocks, file.path
        if not is_latest:  # anywhere else, a scan would take it for a change
            path = f"{_RETAINED_COPY_DIRECTORY}/{format_unique_path(path, block.id, piece)}"
        else:
            path = self._targets[target].choose_target_path(block, piece, path) or path
        if (target, path) in self._copies or self._targets[target].has_path(path):
            return "occupied_path"
        row_count = piece.stop - piece.start if piece else block.row_count
        assert file.holder
        target_path = None if path == file.path else path
        self._copies[target, path] = PlannedCopy(
            file.holder, target, file.path, target_path, row_count
        )
        for marker in () if target_path else self._targets[target].list_markers(file):
            self._copies[target, marker.path] = PlannedCopy(
                file.holder, target, marker.path, None, 0
            )
        self._file_targets.add(target)
        self.row_counts[target] += row_count * is_latest
        return None

    def add_table(self, source: str, target: str) -> UnplannedCause | None:
        is_planned = target in self._table_sources or target in self._file_targets
        if is_planned or (source, target) in self._table_conflicts:
            return "other_files"
        if not self._targets[target].accepts_table(source):
            self._table_conflicts.add((source, target))
            return "other_files"
        row_count = self.row_counts[source]
        copy = PlannedCopy(source, target, _WHOLE_DIRECTORY, None, row_count)
        self._copies[target, _WHOLE_DIRECTORY] = copy
        self._table_sources[target], self.row_counts[target] = source, row_count
        return None

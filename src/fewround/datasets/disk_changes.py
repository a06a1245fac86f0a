"""How the workers' active files differ from a snapshot. No I/O."""

from collections.abc import Iterable, Iterator, Sequence, Set
from itertools import chain, islice
from typing import Literal, get_args

from msgspec.structs import replace

from fewround.datasets.globs import get_literal_prefix, iterate_matches
from fewround.datasets.path_index import PathIndex
from fewround.datasets.replicas import ReplicaIndex
from fewround.key_sets import NO_KEYS, KeySet
from fewround.protocol.block_table import PackedBlocks
from fewround.store.records import HeldBlock

Kind = Literal[
    "new",  # held, and in no snapshot so far
    "removed",  # held, and only in earlier snapshots
    # The other kinds are of the snapshot's blocks.
    "absent",  # some of its rows have no holder
    "degraded",  # it has fewer holders than `replica_count`, or none
    "moved",  # it has whole copies, and none of them is at its path
    "duplicated",  # it has a further path, which no difference in worker-local paths explains
    "relocated",  # its recorded placement is outdated
]
_BATCH_SIZE = 2**15  # blocks that are objects at once


class DiskChanges:
    """The identities of each `Kind`, as a function of the arguments other than `previous`.

    With `previous`, it takes time only for the blocks whose files or entries have changed, so a
    silent worker or a kept copy of a removed block costs one commit, and not every later one.
    """

    def __init__(
        self,
        replicas: ReplicaIndex,
        blocks: PackedBlocks[HeldBlock],
        committed_ids: Set[str],
        previous: "DiskChanges | None" = None,
    ) -> None:
        self.replicas, self.blocks, self.committed_ids = replicas, blocks, committed_ids
        self._keys: dict[str, KeySet] = dict.fromkeys(get_args(Kind), NO_KEYS)
        active = replicas.active
        if previous and self._continues(previous):
            self._keys = previous._keys.copy()
            known = previous.replicas.active
            keys = chain(
                active.whole.compare_keys(known.whole),
                blocks.entries.compare_keys(previous.blocks.entries),
                _iterate_different_pieces(replicas, previous.replicas),
                previous._keys["new"] if committed_ids is not previous.committed_ids else (),
            )
        elif not (committed_ids or blocks):  # every block is new, and a first commit has millions
            self._keys["new"], keys = (
                KeySet.from_sorted(active.whole.columns.ids),
                chain(active.pieces),
            )
        else:
            different_keys = active.whole.compare_keys(blocks.entries, _get_placement)
            keys = chain(different_keys, active.under_replicated, active.pieces)
        while batch := list(dict.fromkeys(islice(keys, _BATCH_SIZE))):
            self._update_keys(batch)

    def get_keys(self, kind: Kind) -> Set[str]:
        return self._keys[kind]

    def iterate_held(self, kind: Kind) -> Iterator[tuple[str, HeldBlock]]:
        """Yield the identities of `kind` that have an active file, each as the workers hold it."""
        keys, active = self.get_keys(kind), self.replicas.active
        if kind == "new" and not active.pieces and len(keys) == len(active.whole):
            return active.whole.iterate_items()
        return self.replicas.active_blocks.select_items(keys)

    def iterate_committed(self, kind: Kind) -> Iterator[tuple[str, HeldBlock]]:
        return self.blocks.entries.select_items(self._keys[kind])

    def find_matches(self, globs: Sequence[str], paths: PathIndex) -> dict[str, HeldBlock]:
        """Return the snapshot's entries that `globs` match. `paths` must index the snapshot."""
        patterns = [glob for glob in globs if get_literal_prefix(glob) != glob]
        named = {block.id: block for glob in globs for block in paths.find_blocks(glob)}
        return named | (dict(iterate_matches(self.blocks, patterns)) if patterns else {})

    def iterate_placements(self) -> Iterator[tuple[str, HeldBlock]]:
        """Yield the entries of the snapshot whose placement a commit should record."""
        for key, held in self.iterate_held("relocated"):
            yield key, self._update_placement(self.blocks[key], held)

    def count_under_replicated(self) -> int:
        """Count the snapshot's blocks with too few holders. Inactive files count as copies."""
        return self._count_blocks_below("degraded", self.replicas.dataset.replica_count)

    def count_missing(self) -> int:
        """Count those of `count_under_replicated` that have rows without any copy."""
        return self._count_blocks_below("absent", 1)

    def _count_blocks_below(self, kind: Kind, replica_count: int) -> int:
        """Count the blocks of `kind` that have fewer than `replica_count` copies of any file."""
        candidates, inactive = self._keys[kind], self.replicas.inactive
        keys: Iterable[str] = candidates
        if len(inactive.whole) + len(inactive.pieces) < len(candidates):
            keys = filter(candidates.__contains__, {*inactive.whole, *inactive.pieces})
        counts = map(self.replicas.blocks.count_replicas, keys)
        return len(candidates) - sum(count >= replica_count for count in counts)

    def _continues(self, previous: "DiskChanges") -> bool:
        """Return whether `previous` has these settings, and a subset of `committed_ids`."""
        known, dataset = previous.replicas.dataset, self.replicas.dataset
        is_first = known.latest_snapshot is None and bool(previous.blocks)  # of the first commit
        return (
            (is_first or (known.latest_snapshot or "") in dataset.snapshots)
            and known.replica_count == dataset.replica_count
            and known.worker_local_paths == dataset.worker_local_paths
        )

    def _update_keys(self, keys: list[str]) -> None:
        changes: dict[str, dict[str, bool]] = {kind: {} for kind in self._keys}
        active = self.replicas.active
        blocks, held_keys = self.blocks.entries.list_blocks(keys), list[str]()
        for key, committed, whole in zip(keys, blocks, active.whole.list_blocks(keys), strict=True):
            if committed:
                for kind in self._list_kinds(key, committed, whole):
                    changes[kind][key] = True
            elif whole or key in active.pieces:
                held_keys.append(key)
        removed = self.committed_ids & set(held_keys)
        for key in held_keys:
            changes["removed" if key in removed else "new"][key] = True
        for name, updates in changes.items():
            known = self._keys[name]
            updates = dict.fromkeys(known & set(keys), False) | updates if known else updates
            self._keys[name] = known.apply_changes(updates)

    def _list_kinds(self, key: str, committed: HeldBlock, whole: HeldBlock | None) -> list[Kind]:
        replicas, active = self.replicas, self.replicas.active
        held = whole
        replica_count = len(whole.holders) if whole else 0
        if key in active.pieces:
            held = replicas.active_blocks[key]
            replica_count = replicas.active_blocks.count_replicas(key)
        kinds: list[Kind] = [] if replica_count else ["absent"]
        if replica_count < replicas.dataset.replica_count:
            kinds.append("degraded")
        if (
            whole
            and whole.path != committed.path
            and committed.path not in replicas.list_paths(whole)
        ):
            kinds.append("moved")
        if whole and len(whole.locations) > (len(whole.holders) if replicas.has_local_paths else 1):
            kinds.append("duplicated")
        if held and held != committed and self._update_placement(committed, held) != committed:
            kinds.append("relocated")
        return kinds

    def _update_placement(self, committed: HeldBlock, held: HeldBlock) -> HeldBlock:
        """Return `committed` with its present holders, and with lost ones if those are too few."""
        holders, locations = held.holders, held.locations or committed.locations
        if len(holders) < self.replicas.dataset.replica_count:
            holders = tuple(sorted({*holders, *committed.holders}))
            locations = tuple(sorted({*locations, *committed.locations}))
        locations = locations if self.replicas.has_local_paths else ()
        return replace(committed, holders=holders, locations=locations)


def _get_placement(block: HeldBlock) -> object:
    """Return the fields that the workers' files determine, other than the path and the rows."""
    return block.id, block.holders, block.locations


def _iterate_different_pieces(replicas: ReplicaIndex, previous: ReplicaIndex) -> Iterator[str]:
    pieces, known = replicas.active.pieces, previous.active.pieces
    return (key for key in chain(pieces, known) if pieces.get(key) is not known.get(key))

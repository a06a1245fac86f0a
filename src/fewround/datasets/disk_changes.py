"""How the workers' active files differ from a snapshot. No I/O."""

from collections.abc import Iterable, Iterator, Mapping, Sequence, Set
from itertools import chain, islice, product
from typing import Any, Literal, get_args

from msgspec.structs import astuple, replace

from fewround.datasets.copies import get_file_identity
from fewround.datasets.globs import get_literal_prefix, iterate_matches, match_globs
from fewround.datasets.path_index import PathIndex
from fewround.datasets.replicas import ReplicaIndex
from fewround.key_sets import update_keys
from fewround.packed_map import PackedMap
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
# Beyond these, one pass over the snapshot is faster than a search of each worker's files.
_MAXIMUM_PREFIX_COUNT, _MAXIMUM_SEARCHED_FILE_COUNT = 3, 2**14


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
        self._keys: dict[str, Mapping[str, Any]] = {kind: {} for kind in get_args(Kind)}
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
            self._keys["new"], keys = active.whole.create_view(object), chain(active.pieces)
        else:
            different_keys = _iterate_different_keys(active.whole, blocks)
            keys = chain(different_keys, active.under_replicated, active.pieces)
        while batch := dict.fromkeys(islice(keys, _BATCH_SIZE)):
            self._update_keys(batch)

    def get_keys(self, kind: Kind) -> Set[str]:
        return self._keys[kind].keys()

    def iterate_held(self, kind: Kind) -> Iterator[tuple[str, HeldBlock]]:
        """Yield the identities of `kind` that have an active file, each as the workers hold it."""
        keys, active = self.get_keys(kind), self.replicas.active
        if kind == "new" and not active.pieces and len(keys) == len(active.whole):
            return active.whole.iterate_items()
        return self.replicas.active_blocks.select_items(keys)

    def iterate_committed(self, kind: Kind) -> Iterator[tuple[str, HeldBlock]]:
        return ((key, self.blocks[key]) for key in self._keys[kind])

    def find_matches(self, globs: Sequence[str], paths: PathIndex) -> dict[str, HeldBlock]:
        """Return the snapshot's entries that `globs` match. `paths` must index the snapshot."""
        patterns = [glob for glob in globs if get_literal_prefix(glob) != glob]
        named = {block.id: block for glob in globs for block in paths.find_blocks(glob)}
        return named | (self._search_patterns(patterns) if patterns else {})

    def _search_patterns(self, globs: Sequence[str]) -> dict[str, HeldBlock]:
        """Return what `iterate_matches` yields, in time for only the matches if they are few.

        A block that is neither absent, moved nor split has a file at its path, and the workers'
        files are sorted.
        """
        replicas, prefixes = self.replicas, set(map(get_literal_prefix, globs))
        searches = (
            list(product(replicas.files.values(), prefixes))
            if len(prefixes) <= _MAXIMUM_PREFIX_COUNT
            else []
        )
        file_count = sum(files.estimate_prefix_count(prefix) for files, prefix in searches)
        if not searches or replicas.has_local_paths or file_count > _MAXIMUM_SEARCHED_FILE_COUNT:
            return dict(iterate_matches(self.blocks, globs))
        found = (file for files, prefix in searches for file in files.list_prefixed_files(prefix))
        keys = {*map(get_file_identity, found), *self._keys["absent"], *self._keys["moved"]}
        blocks = ((key, self.blocks.get(key)) for key in keys.union(replicas.active.pieces))
        return {key: block for key, block in blocks if block and match_globs(globs, [block.path])}

    def iterate_placements(self) -> Iterator[tuple[str, HeldBlock]]:
        """Yield the entries of the snapshot whose placement a commit should record."""
        for key, held in self.iterate_held("relocated"):
            yield key, self._update_placement(self.blocks[key], held)

    def count_under_replicated(self) -> int:
        """Count the snapshot's blocks with too few holders. Inactive files count as copies."""
        degraded, replicas = self._keys["degraded"], self.replicas
        keys: Iterable[str] = degraded
        if len(replicas.inactive.whole) + len(replicas.inactive.pieces) < len(degraded):
            keys = filter(
                degraded.__contains__, {*replicas.inactive.whole, *replicas.inactive.pieces}
            )
        counts = map(replicas.blocks.count_replicas, keys)
        return len(degraded) - sum(count >= replicas.dataset.replica_count for count in counts)

    def _continues(self, previous: "DiskChanges") -> bool:
        """Return whether `previous` has these settings, and a subset of `committed_ids`."""
        known, dataset = previous.replicas.dataset, self.replicas.dataset
        is_first = known.latest_snapshot is None and bool(previous.blocks)  # of the first commit
        return (
            (is_first or (known.latest_snapshot or "") in dataset.snapshots)
            and known.replica_count == dataset.replica_count
            and known.worker_local_paths == dataset.worker_local_paths
        )

    def _update_keys(self, keys: Iterable[str]) -> None:
        changes: dict[str, dict[str, bool | None]] = {kind: {} for kind in self._keys}
        filled = [(kind, known) for kind, known in self._keys.items() if known]
        for key in keys:
            kinds = self._list_kinds(key)
            for kind, known in filled:
                if key in known:
                    if kind in kinds:
                        kinds.remove(kind)
                    else:
                        changes[kind][key] = None
            for kind in kinds:
                changes[kind][key] = True
        for kind, updates in changes.items():
            self._keys[kind] = update_keys(self._keys[kind], updates)

    def _list_kinds(self, key: str) -> list[Kind]:
        replicas, committed = self.replicas, self.blocks.get(key) if self.blocks else None
        active = replicas.active
        if committed is None:
            if key not in active.whole and key not in active.pieces:
                return []
            return ["removed" if self.committed_ids and key in self.committed_ids else "new"]
        held = whole = active.whole.get(key)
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


def _iterate_different_keys(
    held: PackedMap[HeldBlock], blocks: PackedBlocks[HeldBlock]
) -> Iterator[str]:
    """Yield at least the keys whose entries differ in more than `table`, which `held` lacks."""
    if not blocks.table_block_count or len(held) != len(blocks):
        yield from held.compare_keys(blocks.entries)
        return
    pairs = zip(held.iterate_items(), blocks.entries.iterate_items(), strict=True)
    for (held_key, held_block), (key, block) in pairs:
        if astuple(held_block)[:5] != astuple(block)[:5]:
            yield from (held_key, key)


def _iterate_different_pieces(replicas: ReplicaIndex, previous: ReplicaIndex) -> Iterator[str]:
    pieces, known = replicas.active.pieces, previous.active.pieces
    return (key for key in chain(pieces, known) if pieces.get(key) is not known.get(key))

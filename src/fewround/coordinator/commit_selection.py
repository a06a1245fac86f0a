"""The blocks that a commit would take, before its rules are checked. No I/O."""

from collections.abc import Iterable, Mapping, Sequence, Set
from fnmatch import fnmatchcase

from msgspec.structs import replace

from fewround.coordinator.commit_deletions import find_deletions
from fewround.coordinator.commit_survey import Survey
from fewround.protocol.api import CommitRequest
from fewround.protocol.commit import ObstacleCode
from fewround.store.changelog import BlockTable, count_rows
from fewround.store.records import HeldBlock


class Selection:
    """A classification of identities.

    Nearly all blocks are settled: exactly as at the last commit, and unrelated to any change.
    They appear only in `blocks` and `row_count`, so the rules take time only for the others.
    """

    def __init__(
        self, previous: BlockTable, committed_ids: Set[str], request: CommitRequest, survey: Survey
    ) -> None:
        self.request, self.survey = request, survey
        unsettled = find_unsettled_identities(previous, request.files, survey)
        self.blocks = dict(previous)
        self.previous = {key: self.blocks.pop(key) for key in unsettled if key in previous}
        self.surveyed = {key for key in unsettled if key in survey.blocks}
        self.files = request.files and _remove_paths(request.files, self.blocks)
        self._settled_row_count = count_rows(self.blocks)
        self.previous_row_count = self._settled_row_count + count_rows(self.previous)

        once_committed = {
            key for key in self.surveyed - self.previous.keys() if key in committed_ids
        }
        self.reinstated = {
            key for key in once_committed if _match_globs(request.reinstate, survey.list_names(key))
        }
        self.tombstones = once_committed - self.reinstated
        self.tombstoned_names = set().union(*map(survey.list_names, self.tombstones))
        self.partial = {key for key in survey.pieces if not survey.count_replicas(key)}
        self.selected = self.surveyed - self.tombstones - self.partial
        self.listed = self._resolve_file_list()
        if self.files is not None:
            self.selected = set().union(*self.listed.values())
        self.new = self.selected - self.previous.keys()
        self.new_by_location = {
            location: key for key in sorted(self.new) for location in self.get_locations(key)
        }
        self.ambiguous_blocks = self._drop_superseded_blocks()
        self.dropped = self.previous.keys() - self.selected
        self.deletions = find_deletions(previous, self.selected - self.new, survey)

        created = {key: self._create_block(key) for key in sorted(self.selected)}
        self.blocks |= created
        self.row_count = self._settled_row_count + count_rows(created)

    def _resolve_file_list(self) -> dict[str, set[str]]:
        """Return the identities that each entry of --files stands for."""
        files = self.files
        if files is None:
            return {}
        listed: dict[str, set[str]] = {name: set() for name in files}
        for key in self.selected:
            for name in self.survey.list_names(key) & files.keys():
                listed[name].add(key)
        # A committed name without a file stands for its block, if held under an unlisted name.
        absent = {name for name, keys in listed.items() if not keys} - self.tombstoned_names
        for key in (self.selected & self.previous.keys()).difference(*listed.values()):
            for name in absent.intersection(list_committed_names(self.previous[key])):
                listed[name].add(key)
        return listed

    def _drop_superseded_blocks(self) -> dict[str, ObstacleCode]:
        """Decide on committed blocks that are still held although they seem replaced or removed.

        Returns those for which the request does not say whether they stay.
        """
        if self.files is not None:
            return {}
        ambiguous_blocks: dict[str, ObstacleCode] = {}
        for key, block in self.previous.items():
            if key not in self.selected:
                continue
            if self.find_successor((*block.get_locations(), *block.former_locations)):
                if key not in self.survey.whole or self.is_removal_allowed(block):
                    self.selected.remove(key)
                else:
                    ambiguous_blocks[key] = "superseded_copies"
            elif self.is_removal_allowed(block) and self._has_lost_holder(key):
                ambiguous_blocks[key] = "incomplete_removal"
        row_count = self._settled_row_count + sum(
            self.survey.blocks[key].row_count for key in self.selected - ambiguous_blocks.keys()
        )
        if ambiguous_blocks and row_count == self.request.expect_rows:
            self.selected -= ambiguous_blocks.keys()
            return {}
        return ambiguous_blocks

    def _create_block(self, key: str) -> HeldBlock:
        """Return the entry of a selected identity in the next snapshot."""
        block, previous = self.survey.blocks[key], self.previous.get(key)
        paths = self.list_selected_paths(block) if key in self.survey.whole else []
        path = (previous or block).path
        if paths:
            path, current = path if path in paths else paths[0], set(block.get_locations())
        else:  # held only as pieces, or under a name that --files leaves out
            current = set((previous or block).get_locations())
        # Explicit locations also keep a block that has only pieces from counting as settled.
        locations = () if paths and current == {path} else tuple(sorted(current))
        if previous is None:
            return replace(block, path=path, locations=locations)
        known = {*previous.get_locations(), *previous.former_locations, *self.get_locations(key)}
        absent_holders = set(previous.holders).intersection(self.survey.silent_workers)
        absent_holders |= self._get_pending_deletions(key)
        return HeldBlock(
            block.id,
            path,
            block.row_count,
            holders=tuple(sorted(absent_holders.union(block.holders))),
            locations=locations,
            former_locations=tuple(sorted(known - current - self.new_by_location.keys())),
        )

    def _get_pending_deletions(self, key: str) -> frozenset[str]:
        """Return the workers that stay last holders, since a rewrite may add its files later."""
        deletion = self.deletions.get(key)
        if deletion is None or self.request.is_result_stated:
            return frozenset()
        return deletion.workers if deletion.is_under_replicated else frozenset()

    def list_additions(self) -> list[HeldBlock]:
        """Return the new blocks that have more rows than the blocks that they replace."""
        replaced_row_counts = {
            self.find_successor(block.get_locations()): block.row_count
            for key, block in sorted(self.previous.items())
            if key in self.dropped or key in self.ambiguous_blocks
        }
        return [
            self.blocks[key]
            for key in sorted(self.new)
            if self.blocks[key].row_count > replaced_row_counts.get(key, 0)
        ]

    def list_selected_paths(self, block: HeldBlock) -> list[str]:
        """Return the paths of a surveyed block, without those that --files leaves out."""
        files = self.files
        return [
            path
            for path in self.survey.list_paths(block)
            if files is None
            or path in files
            or any(f"{worker}:{path}" in files for worker in block.holders)
        ]

    def get_locations(self, key: str) -> tuple[str, ...]:
        return self.survey.whole[key].get_locations() if key in self.survey.whole else ()

    def find_successor(self, locations: Iterable[str]) -> str | None:
        for location in locations:
            if location in self.new_by_location:
                return self.new_by_location[location]
        return None

    def is_removal_allowed(self, block: HeldBlock) -> bool:
        globs = self.request.remove
        return bool(globs) and _match_globs(globs, list_committed_names(block))

    def _has_lost_holder(self, key: str) -> bool:
        lost = set(self.previous[key].holders).difference(self.survey.blocks[key].holders)
        return not lost.isdisjoint(self.survey.workers)


def find_unsettled_identities(
    previous: BlockTable, files: Mapping[str, str | None] | None, survey: Survey
) -> set[str]:
    """Return the committed and surveyed identities that a rule can concern."""
    if files is not None and survey.has_local_paths:  # one listed path can stand for many blocks
        return previous.keys() | survey.blocks.keys()
    unsettled = {
        key
        for key, block in survey.whole.items()
        if previous.get(key) != block
        or (block.locations and not survey.has_local_paths)
        or (files is not None and files.get(block.path, "") not in (None, block.id))
    }
    unsettled.update(previous.keys() - survey.whole.keys(), survey.pieces)
    if survey.has_local_paths:  # a location has one file, so no two blocks share it
        return unsettled
    names = set().union(*map(survey.list_names, unsettled))
    names.update(*(list_committed_names(previous[key]) for key in unsettled if key in previous))
    return unsettled | {key for key, block in survey.whole.items() if block.path in names}


def list_committed_names(block: HeldBlock) -> tuple[str, ...]:
    return (block.path, *block.locations)


def _remove_paths(files: Mapping[str, str | None], blocks: BlockTable) -> dict[str, str | None]:
    paths = {block.path for block in blocks.values()}
    return {name: block_id for name, block_id in files.items() if name not in paths}


def _match_globs(globs: Sequence[str], names: Iterable[str]) -> bool:
    """A name also matches itself, even if it has characters that are special in a glob."""
    return any(name == glob or fnmatchcase(name, glob) for name in names for glob in globs)

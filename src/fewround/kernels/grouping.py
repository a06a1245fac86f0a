"""Merging terms into groups, and groups into tables, so that a row needs few updates.

With groups of up to n cells, a table of lanes joins groups up to n**2 cells and a table of pairs
up to n**3. Six groups then need 3 and 4 tables, where a table per group and pair needs 6 and 15.
"""

import itertools
import math
from collections.abc import Iterator, Sequence
from dataclasses import dataclass, field
from typing import NamedTuple

from fewround.kernels.tile import CONSTANT_LANE
from fewround.model.design.design import Term

# Beyond this total, more and smaller tables of pairs are faster (journal/kernel.md).
_CACHED_CELL_COUNT = 2**19

Pair = tuple[int, int]  # two group indices, the larger first


@dataclass(slots=True)
class Group:
    """Terms with the same variable, or none. Its cells are the combinations of their levels."""

    lane: int
    level_counts: dict[int, int] = field(default_factory=dict)  # by factor index
    terms: list[Term] = field(default_factory=list)

    def count_cells(self, added: dict[int, int] | None = None) -> int:
        return math.prod((self.level_counts | (added or {})).values())


class Table(NamedTuple):
    """Sums for each combination of the cells of some groups."""

    lanes: tuple[int, int]  # the two variables, or constants, that multiply each row's update
    members: list[int]  # group indices, in descending order
    pairs: list[Pair]  # the pairs of members whose products are read from this table


def merge_groups(singles: list[Group], cell_limit: int) -> list[Group]:
    """Pack groups of one term each, with the same lane, into few groups of similar size."""
    singles.sort(key=Group.count_cells, reverse=True)
    groups = _pack_groups(singles, [], cell_limit)
    balanced = _pack_groups(singles, [Group(group.lane) for group in groups], cell_limit)
    best = min(balanced, groups, key=lambda packed: sum(bool(group.terms) for group in packed))
    return sorted((group for group in best if group.terms), key=Group.count_cells)


def _pack_groups(singles: list[Group], groups: list[Group], cell_limit: int) -> list[Group]:
    """Add each term to a group that has its factors, else to the smallest result that fits."""
    for single in singles:
        added = single.level_counts
        group = next((g for g in groups if added.keys() <= g.level_counts.keys()), None)
        if group is None:
            fitting = [g for g in groups if not g.terms or g.count_cells(added) <= cell_limit]
            group = min(fitting, key=lambda g: g.count_cells(added), default=None)
        if group is None:
            group = Group(single.lane)
            groups.append(group)
        group.level_counts |= added
        group.terms += single.terms
    return groups


def choose_lane_tables(groups: Sequence[Group], cell_limit: int) -> Iterator[Table]:
    """Put each group in one table: the largest remaining one with the smallest of its lane.

    `groups` must be sorted by lane, then by size.
    """
    sizes = [group.count_cells() for group in groups]
    for lane, indices in itertools.groupby(range(len(groups)), lambda index: groups[index].lane):
        remaining = list(indices)
        while remaining:
            members = [remaining.pop()]
            while remaining and math.prod(sizes[i] for i in (*members, remaining[0])) <= cell_limit:
                members.insert(1, remaining.pop(0))
            yield Table((lane, CONSTANT_LANE), members, list(itertools.combinations(members, 2)))


def choose_pair_tables(
    groups: Sequence[Group], lane_tables: Sequence[Table], cell_limit: int
) -> list[Table]:
    """Cover each pair of groups that no table of `lane_tables` has, exactly once."""
    tables, cell_count = [], 0
    for table in _cover_pairs(groups, lane_tables, cell_limit):
        tables.append(table)
        cell_count += math.prod(groups[index].count_cells() for index in table.members)
        if cell_count > _CACHED_CELL_COUNT:
            return list(_cover_pairs(groups, lane_tables, cell_limit // 4))
    return tables


def _cover_pairs(
    groups: Sequence[Group], lane_tables: Sequence[Table], cell_limit: int
) -> Iterator[Table]:
    sizes = [group.count_cells() for group in groups]
    covered = {pair for table in lane_tables for pair in table.pairs}
    pairs_by_lanes: dict[tuple[int, int], list[Pair]] = {}
    for pair in itertools.combinations(reversed(range(len(groups))), 2):
        if pair not in covered:
            pairs_by_lanes.setdefault((groups[pair[0]].lane, groups[pair[1]].lane), []).append(pair)
    for lanes, pairs in pairs_by_lanes.items():
        partners: dict[int, set[int]] = {index: set() for pair in pairs for index in pair}
        for first, second in pairs:
            partners[first].add(second)
            partners[second].add(first)
        for first, second in pairs:
            if second in partners[first]:
                members = _extend_members([first, second], partners, sizes, cell_limit)
                new = [(a, b) for a, b in itertools.combinations(members, 2) if b in partners[a]]
                for index in members:
                    partners[index].difference_update(members)
                yield Table(lanes, members, new)


def _extend_members(
    members: list[int], partners: dict[int, set[int]], sizes: list[int], cell_limit: int
) -> list[int]:
    """Add the group that has the most uncovered pairs with `members`, while one fits."""
    while True:
        size_limit = cell_limit // math.prod(sizes[index] for index in members)
        candidates = set().union(*(partners[index] for index in members)).difference(members)
        gains = [
            (len(partners[index].intersection(members)), index)
            for index in candidates
            if sizes[index] <= size_limit
        ]
        if not gains:
            return sorted(members, reverse=True)
        members.append(max(gains)[1])

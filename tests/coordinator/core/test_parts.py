"""A part equals the set of its ranges."""

import random

import pytest

from fewround.coordinator.core.parts import Part
from fewround.protocol.messages import count_rows
from fewround.protocol.packing import hash_range

RANGES = [(str(index), start, start + 5) for index in range(400) for start in (0, 5)]


@pytest.mark.parametrize("seed", range(3))
def test_parts_equal_their_sets(seed):
    generator, versions = random.Random(seed), [(Part(), set())]
    for _ in range(60):
        base, previous = generator.choice(versions[-3:])
        changed = generator.sample(RANGES, generator.choice([1, 5, 300]))
        expected = previous.symmetric_difference(changed)
        part = Part(expected)
        assert (set(base), sorted(part)) == (previous, sorted(expected))
        assert sorted(part.iterate_ranges(generator.randrange(1000))) == sorted(expected)
        assert (len(part), part.row_count) == (len(expected), count_rows(expected))
        assert part.digest == sum(map(hash_range, expected)) % 2**64
        for block_id, _, _ in changed[:5]:
            ranges = sorted(rows for rows in expected if rows[0] == block_id)
            assert sorted(part.find_ranges(block_id)) == ranges
        assert [part.has_range(rows) for rows in changed] == [rows in expected for rows in changed]
        earlier, earlier_set = generator.choice([*versions[-2:], generator.choice(versions)])
        assert set(part.list_additions(earlier)) == expected - earlier_set
        versions.append((part, expected))


def test_digest_does_not_depend_on_where_a_block_is_cut():
    assert Part([("a", 3, 9), ("a", 0, 3)]).digest == Part([("a", 0, 9)]).digest
    assert Part([("a", 4, 9), ("a", 0, 3)]).digest != Part([("a", 0, 9)]).digest

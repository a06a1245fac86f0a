"""The parts of absent workers go to the other holders, and every range exactly once."""

import random

import pytest

from fewround.coordinator.core.parts import Part
from fewround.coordinator.core.takeovers import lend_parts
from tests.support.planners import BLOCKS, PIECES, ROW_COUNT, WORKERS, Cluster, create_ring


@pytest.mark.parametrize("seed", range(20))
def test_lent_parts_tile_their_ranges_and_prefer_warm_holders(seed):
    generator, cluster = random.Random(seed), Cluster()
    for _ in range(40):
        cluster.change_worker(generator, PIECES if seed % 2 else [None])
    ranges = [(block.id, 0, ROW_COUNT) for block in BLOCKS[1:]]
    ranges += [(BLOCKS[0].id, 0, 5), (BLOCKS[0].id, 5, ROW_COUNT)]
    ready = set(generator.sample(WORKERS, 3))
    preferred = set(generator.sample(sorted(ready), 2))
    lent = lend_parts([Part(ranges[:5]), Part(ranges[5:])], cluster.locations, ready, preferred)
    assert sorted(rows for part in lent.values() for rows in part) == sorted(ranges)
    split_ids = {BLOCKS[0].id, *cluster.locations.list_split_ids()}
    for name, part in lent.items():
        assert (part.row_count, part.digest) == (Part(part).row_count, Part(part).digest)
        assert part.borrowed_block_ids == tuple(rows[0] for rows in part)
        for (block_id, _, _), holders in cluster.locations.find_holders(part):
            expected = preferred.intersection(holders) or ready.intersection(holders) or {""}
            assert name in ({""} if block_id in split_ids else expected)


def test_group_with_several_other_holders_is_divided_among_them():
    cluster, blocks = create_ring(2, 1000)
    part, names = Part((block.id, 0, block.row_count) for block in blocks), {"w0", "w1"}
    first, second = (lend_parts([part], cluster.locations, names, names) for _ in range(2))
    assert min(len(first[name]) for name in names) > 450
    assert list(first["w0"]) == list(second["w0"])

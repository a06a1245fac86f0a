"""The assignment of a night's files to their holders."""

import random
from collections import Counter

import pytest

from fewround.coordinator.core.balancing import Shares, assign_evenly
from fewround.synthetic.layout import select_holders
from tests.support.planners import Cluster, assign_candidates

NEW_NIGHT = 50


def create_ring(generator, prefix, worker_count=200):
    """Return one file for each worker, with a replica on the next one, in random order."""
    indices = generator.sample(range(worker_count), worker_count)
    return {
        (f"{prefix:016x}{index:016x}", 0, generator.randrange(90_000, 110_000)): generator.sample(
            [f"worker-{index}", f"worker-{(index + 1) % worker_count}"], 2
        )
        for index in indices
    }


@pytest.mark.parametrize("seed", range(3))
def test_each_worker_of_a_ring_reads_one_file(seed):
    assignment = assign_evenly(create_ring(random.Random(seed), NEW_NIGHT))

    assert [len(ranges) for ranges in assignment.values()] == [1] * 200


@pytest.mark.parametrize("seed", range(30))
def test_each_range_goes_to_one_of_its_holders(seed):
    generator, workers = random.Random(seed), list("abcdefgh")
    holders = {
        (str(index), 5, 5 + generator.choice([1, 10, 1000, generator.randrange(1, 1000)])): (
            generator.sample(workers, generator.randint(1, 3))
        )
        for index in range(seed)
    }

    assignment = assign_evenly(holders)

    assert sorted(rows for ranges in assignment.values() for rows in ranges) == sorted(holders)
    assert all(name in holders[rows] for name, ranges in assignment.items() for rows in ranges)


def test_schedule_gives_each_worker_one_file_of_a_night():
    generator, cluster = random.Random(0), Cluster()
    committed = [item for night in range(50) for item in create_ring(generator, night).items()]
    assign_candidates(cluster, committed)

    parts = assign_candidates(cluster, list(create_ring(generator, NEW_NIGHT).items())).values()

    assert {sum(int(key[:16], 16) == NEW_NIGHT for key, _, _ in part) for part in parts} == {1}


def create_files(file_counts):
    return {
        (f"{owner}-{index}", 0, 1000): sorted(
            map(str, select_holders(owner, index, len(file_counts), 2))
        )
        for owner, file_count in enumerate(file_counts)
        for index in range(file_count)
    }


def test_holders_divide_the_files_that_they_share():
    holders = create_files([50] * 40)

    for worker, ranges in assign_evenly(holders).items():
        takeovers = Counter(name for rows in ranges for name in holders[rows] if name != worker)
        assert (len(ranges), len(takeovers), max(takeovers.values())) == (50, 16, 4)


def test_batches_of_a_commit_divide_the_shared_files_together():
    holders, shares, takeovers = create_files([50] * 40), Shares(), Counter()
    items = random.Random(0).sample(list(holders.items()), len(holders))

    for start in range(0, len(items), 400):
        for worker, ranges in assign_evenly(dict(items[start : start + 400]), shares).items():
            takeovers.update((worker, x) for rows in ranges for x in holders[rows] if x != worker)

    assert len(takeovers) == 40 * 16
    assert max(takeovers.values()) <= 5


def test_shared_files_are_divided_unequally_if_the_load_requires_it():
    assignment = assign_evenly(create_files([160] + [16] * 8))

    assert max(map(len, assignment.values())) <= 1.1 * 32

"""The holders of a shared location's objects are balanced by cores, and rarely change."""

from collections import Counter

import numpy as np
import pytest

from fewround.placement.rendezvous import Candidate, Placement, Ranking

BUCKET = ("s3://lake",)


def create_workers(*core_counts):
    return [Candidate(f"w{n}", cores, BUCKET, f"z{n % 3}") for n, cores in enumerate(core_counts)]


def draw_sizes(count, seed):
    sizes = np.random.default_rng(seed).integers(50, 150, count).tolist()
    return {f"s3://lake/{seed}/{index}": size for index, size in enumerate(sizes)}


def place_objects(sizes, holders, workers, copy_count=1, new_workers=frozenset()):
    placement = Placement(sizes, holders, workers, copy_count)
    placement.remove_surplus_copies(lambda *_: True)
    placement.add_missing_copies()
    placement.fill_workers(new_workers)
    return placement.holders


def measure_imbalance(sizes, holders, workers):
    """Return the largest bytes per core, divided by the mean."""
    loads = Counter()
    for uri, size in sizes.items():
        loads.update(dict.fromkeys(holders[uri], size))
    mean = loads.total() / sum(worker.core_count for worker in workers)
    return max(loads[worker.name] / worker.core_count for worker in workers) / mean


def test_a_worker_ranks_first_in_proportion_to_its_cores():
    ranking = Ranking(create_workers(1, 3, 4))
    counts = Counter(ranking.rank_workers(str(key))[0].name for key in range(8000))
    assert [counts[f"w{n}"] for n in range(3)] == pytest.approx([1000, 3000, 4000], rel=0.1)


@pytest.mark.parametrize("seed", range(3))
def test_only_the_affected_share_moves(seed):
    sizes, workers = draw_sizes(600, seed), create_workers(1, 1, 2, 4, 1, 1, 2, 4)
    holders = place_objects(sizes, {}, workers)
    assert measure_imbalance(sizes, holders, workers) < 1.05

    night = draw_sizes(160, 100 + seed)
    after_night = place_objects(sizes | night, holders, workers)
    assert all(after_night[uri] == holders[uri] for uri in sizes)
    assert measure_imbalance(night, after_night, workers) < 1.1

    after_loss = place_objects(sizes, holders, workers[1:])
    assert {holders[uri][0] for uri in sizes if after_loss[uri] != holders[uri]} == {"w0"}
    assert measure_imbalance(sizes, after_loss, workers[1:]) < 1.07

    workers.append(Candidate("new", 4, BUCKET))
    after_join = place_objects(sizes, holders, workers, new_workers={"new"})
    assert {after_join[uri][0] for uri in sizes if after_join[uri] != holders[uri]} == {"new"}
    assert measure_imbalance(sizes, after_join, workers) < 1.1  # two files on one core


def test_copies_go_to_other_zones_and_only_to_workers_that_may_read_them():
    workers = [*create_workers(*[1] * 6), Candidate("other", 8, ("s3://lakehouse",))]
    holders = place_objects(draw_sizes(100, 0), {}, workers, 2, {"other"})
    zones = {worker.name: worker.zone for worker in workers}
    assert all(len({zones[name] for name in names} - {None}) == 2 for names in holders.values())

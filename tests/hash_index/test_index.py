"""An index that is updated night by night, against one computation over all files."""

import numpy as np
import pytest

from fewround import mapped_arrays
from fewround.hash_index import index as hash_index
from fewround.hash_index import runs as hash_runs
from fewround.hash_index.index import HashIndex
from fewround.hash_index.repeats import find_repeats
from fewround.protocol.hash_samples import HASH_LIMIT
from tests.support.full_comparison import compare_all_rows
from tests.support.repeats import (
    CORRECT_DELIVERIES,
    create_comparison,
    create_index,
    draw_distinct,
)

NIGHT_COUNT = 14


@pytest.fixture(autouse=True)
def use_small_partitions(monkeypatch):
    monkeypatch.setattr(hash_runs, "_PARTITION_SIZE", 1500)
    monkeypatch.setattr(hash_index, "_MAXIMUM_MERGED_WEIGHT", 8000)
    monkeypatch.setattr(mapped_arrays, "_MINIMUM_FILE_BYTES", 0)


def draw_night(generator, fresh, kept):
    """Return the new files' rows and the dropped files' names, with a random mistake or none."""
    new = [fresh.pop()[: generator.choice([1, 5, 60, 600, 600])] for _ in range(3)]
    names = sorted(kept)
    if not names:
        return new, []
    start = generator.integers(len(names))
    chosen = names[start : start + 3]
    merged = generator.permutation(np.concatenate([kept[name] for name in chosen]))
    parts = [part for part in np.array_split(merged, 2) if len(part)]
    deliveries = [
        (new, []),
        (new[:1], chosen[:1]),
        ([*new, kept[chosen[0]][::-1]], []),  # a copy
        ([np.r_[new[0], kept[chosen[0]][:300]], new[1]], []),  # an overlap
        ([merged], []),  # a compaction beside its inputs
        (parts, []),
        (parts, chosen),  # a finished overwrite
        (parts, chosen[:1]),  # an unfinished one
        ([np.r_[new[0], new[0]]], []),
        ([*new, np.r_[new[0], new[1]]], []),
    ]
    return deliveries[generator.integers(len(deliveries))]


@pytest.mark.parametrize("delivery", CORRECT_DELIVERIES)
@pytest.mark.parametrize("seed", range(8))
def test_every_night_finds_the_repeats_of_the_full_comparison(delivery, seed):
    generator = np.random.default_rng([seed, len(delivery)])
    fresh = CORRECT_DELIVERIES[delivery](generator, 4 * NIGHT_COUNT, 600)[::-1]
    identity, is_sampled = "none" if seed % 2 else "all_columns", seed >= 4
    index, kept = HashIndex((HASH_LIMIT - 1) // (8 if is_sampled else 1)), {}
    for night in range(NIGHT_COUNT):
        files, dropped = draw_night(generator, fresh, kept)
        new = {f"{night % 3}/{night:02}-{number}": rows for number, rows in enumerate(files)}
        kept = {name: rows for name, rows in kept.items() if name not in dropped}
        comparison = create_comparison(index, kept, new, dropped, seed)
        partners = find_repeats(comparison, identity)
        required, possible = compare_all_rows(kept, new, identity, seed, index.maximum_hash)
        assert required <= partners.keys() <= possible.keys()
        for name, others in partners.items():
            assert others <= possible[name]

        kept |= new  # as with --allow-repeats, so that later nights have repeats in the index
        index = index.remove_blocks(index.find_blocks(dropped)).add_runs(comparison.new.runs)


def test_runs_stay_few_and_take_the_lowest_rate():
    files = {f"{n:03}": x for n, x in enumerate(draw_distinct(np.random.default_rng(0), 200, 40))}
    index = HashIndex()
    for number, (name, values) in enumerate(files.items()):
        maximum_hash = HASH_LIMIT // (4 if number == 150 else 2)
        index = index.add_runs(create_index({name: values}, 0, maximum_hash).runs)

    (expected,) = create_index(files, 0, HASH_LIMIT // 4).runs
    entries = hash_runs.concatenate_entries(index.iterate_partitions())
    assert len(index.runs) < 12
    assert all(map(np.array_equal, entries, expected.entries))
    assert index.get_ids(index.find_blocks(["150", "007", "absent"])) == ["007", "150"]
    assert index.get_column("size").tolist() == expected.blocks["size"].tolist()

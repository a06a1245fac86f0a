"""An index that is updated night by night, against one computation over all files."""

import dataclasses
from collections import Counter
from unittest import mock

import numpy as np
import pytest
from msgspec.structs import replace

from fewround import mapped_arrays
from fewround.datasets import hash_index, hash_runs, repeats
from fewround.datasets.hash_index import MAXIMUM_COPIES, HashIndex, RepeatStatistics
from fewround.datasets.repeats import find_repeats
from fewround.protocol.hash_samples import HASH_LIMIT
from tests.support import full_comparison
from tests.support.repeats import (
    CORRECT_DELIVERIES,
    create_comparison,
    create_index,
    draw_distinct,
    sample_files,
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


def compare_all_files(blocks, committed, new, salt, kind, has_key):
    maximum_hash = committed.maximum_hash
    samples = sample_files(new, salt, HASH_LIMIT - 1, kind=kind)
    small_ids = full_comparison.list_small_ids(blocks, maximum_hash)
    for key in samples.keys() - small_ids:  # else found if small files have the same hashes
        samples[key] = replace(samples[key], lowest_hashes=())
    search_hashes = full_comparison.list_search_hashes(
        [samples.get(key) or committed.digests[key] for key in small_ids]
    )
    samples = full_comparison.add_found_hashes(samples, search_hashes, maximum_hash)
    index = full_comparison.HashIndex.from_samples(samples, maximum_hash)
    return full_comparison.find_repeats(blocks, committed, index, has_key), index


def assert_repeats(comparison, has_key, expected, files):
    """`expected` lacks compactions with new inputs. Those must have all rows of each input."""
    with mock.patch.object(repeats, "find_uncommitted_compactions", return_value=()):
        assert find_repeats(comparison, has_key) == expected
    for output, partners in find_repeats(comparison, has_key).items():
        for name in partners - expected.get(output, set()):
            assert Counter(files[name].tolist()) <= Counter(files[output].tolist())


@pytest.mark.parametrize("delivery", CORRECT_DELIVERIES)
@pytest.mark.parametrize("seed", range(8))
def test_every_night_finds_the_repeats_of_the_full_comparison(delivery, seed):
    generator = np.random.default_rng([seed, len(delivery)])
    fresh = CORRECT_DELIVERIES[delivery](generator, 4 * NIGHT_COUNT, 600)[::-1]
    has_key, kind = seed % 4 == 3, "integer" if seed % 4 == 2 else "float"
    index = HashIndex((HASH_LIMIT - 1) // (1 if seed < 4 else 8))
    expected_index = full_comparison.HashIndex.from_samples({}, index.maximum_hash)
    statistics, kept, blocks = RepeatStatistics(), {}, {}
    for night in range(NIGHT_COUNT):
        files, dropped = draw_night(generator, fresh, kept)
        new = {f"{night % 3}/{night:02}-{number}": rows for number, rows in enumerate(files)}
        kept = {name: rows for name, rows in kept.items() if name not in dropped}
        comparison = create_comparison(index, statistics, kept, new, dropped, seed, kind)
        expected, added = compare_all_files(
            comparison.blocks, expected_index, new, seed, kind, has_key
        )
        assert_repeats(comparison, has_key, expected, kept | new)
        if index.runs:  # as in idle time, when the dropped blocks were not known
            ordered = dataclasses.replace(index, input_orders=index.order_inputs(blocks))
            prepared = create_comparison(ordered, statistics, kept, new, dropped, seed, kind)
            assert_repeats(prepared, has_key, expected, kept | new)
            index = ordered if seed % 2 else index

        blocks = comparison.blocks
        kept |= new  # as with --allow-repeats, so that later nights have repeats in the index
        if dropped:
            removed = index.select_entries(comparison.dropped)
            index = index.remove_blocks(comparison.dropped)
            statistics = index.extend_statistics(statistics, [removed], -1)
        statistics = index.extend_statistics(statistics, comparison.new.iterate_partitions())
        index = index.add_runs(comparison.new.runs)
        expected_index = expected_index.merge(added, kept.keys())
        counts = expected_index.statistics.value_counts
        assert statistics == index.compute_statistics()
        assert statistics.value_counts == (*counts[:MAXIMUM_COPIES], counts[MAXIMUM_COPIES:].sum())
        assert statistics.shared_count == expected_index.statistics.shared_counts.sum()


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

"""The division of the search for search_hashes between the workers and the coordinator."""

import numpy as np
import pytest

from fewround.hash_index.small_files import (
    list_search_hashes,
    list_unindexed_hashes,
    needs_second_search,
    plan_hash_search,
)
from fewround.passes.row_hashes import sample_row_hashes
from fewround.protocol.hash_samples import HASH_LIMIT, HashSettings
from fewround.protocol.rows import Batch, Column
from tests.support.repeats import create_index

MAXIMUM_HASH = HASH_LIMIT // 1000


def sample_values(values, maximum_hash=MAXIMUM_HASH, search_hashes=()):
    batch = Batch("", 0, len(values), {"value": Column("integer", values)}, ["value"])
    return sample_row_hashes(batch, HashSettings(1, ()), maximum_hash, search_hashes)[0]


def list_small_file_hashes():
    files = dict(zip(map(str, range(200)), np.split(np.arange(20_000), 200), strict=True))
    return list_search_hashes(create_index(files, 1, MAXIMUM_HASH), 0, 101)


@pytest.mark.parametrize("worker_count", [1, 30, 100, 10_000])
def test_every_plan_finds_the_search_hashes_that_a_search_of_all_rows_finds(worker_count):
    search_hashes = list_small_file_hashes()
    new = np.arange(10_000, 200_000)
    expected = sample_values(new, search_hashes=tuple(search_hashes.tolist()))

    search = plan_hash_search(search_hashes, MAXIMUM_HASH, len(new), worker_count)
    found = list_unindexed_hashes([sample_values(new, *search)], 0)

    assert len(expected.found_hashes) == 400
    assert tuple(np.intersect1d(found.hashes, search_hashes).tolist()) == expected.found_hashes


def test_plan_minimizes_the_hashes_that_are_transmitted():
    search_hashes = list_small_file_hashes()

    maximum_hash, sent = plan_hash_search(search_hashes, MAXIMUM_HASH, 80_000, 800)
    assert 80_000 * maximum_hash / HASH_LIMIT + 800 * len(sent) < 800 * len(search_hashes) / 50
    maximum_hash, sent = plan_hash_search(search_hashes, MAXIMUM_HASH, 10**10, 800)
    assert (maximum_hash, sent) == (
        MAXIMUM_HASH,
        tuple(search_hashes[search_hashes > MAXIMUM_HASH].tolist()),
    )


def test_small_files_are_searched_again_if_a_large_one_may_have_their_sampled_rows():
    maximum_hash = HASH_LIMIT // 100
    files = dict(zip(map(str, range(40)), np.split(np.arange(4000), 40), strict=True))
    counts = {key: len(sample_values(rows, maximum_hash).hashes) for key, rows in files.items()}
    # Each has a sampled row of its own, and lowest hashes that the first search has not covered.
    files = {key: rows for key, rows in files.items() if counts[key] in (1, 2)}
    index = create_index(files, 1, maximum_hash)
    assert not needs_second_search(index, maximum_hash, has_other_blocks=False)
    assert needs_second_search(index, maximum_hash, has_other_blocks=True)
    assert not needs_second_search(index, HASH_LIMIT - 1, has_other_blocks=True)

"""Loops that skip runs of equal dictionary indices give the results of NumPy."""

import numpy as np
import pytest

from fewround.columns.hashing import hash_rows
from fewround.columns.row_loops import find_used_entries, renumber_indices
from fewround.protocol.rows import Column


def draw_indices(generator, dtype, row_count):
    """Return runs with rare exceptions, and stretches in which two or four indices alternate."""
    indices = np.repeat(generator.integers(0, 9, row_count // 700 + 1), 700)[:row_count]
    indices[generator.random(row_count) < 0.004] = generator.integers(0, 200)
    indices[128:192], indices[256:320] = np.arange(64) % 2 + 20, np.arange(64) % 4 + 30
    indices[-1] = 199
    return indices.astype(dtype)


@pytest.mark.parametrize("dtype", [np.uint8, np.uint16, np.uint32])
@pytest.mark.parametrize("row_count", [320, 321, 10_047])
@pytest.mark.parametrize("start", [0, 3])
def test_loops_equal_numpy(dtype, row_count, start):
    generator = np.random.default_rng(row_count)
    indices = draw_indices(generator, dtype, row_count)[start:]
    assert np.flatnonzero(find_used_entries(indices, 200)).tolist() == np.unique(indices).tolist()
    new_indices = generator.permutation(200).astype(np.uint8)
    renumber_indices(new_indices, indices, output := np.empty(len(indices), np.uint8))
    np.testing.assert_array_equal(output, new_indices[indices])


def test_row_hashes_do_not_depend_on_a_dictionary_of_mostly_one_value():
    generator, row_count = np.random.default_rng(0), 70_001
    dictionary = np.array([250.5, 0.0, np.nan, 3.0])
    indices = [np.where(generator.random(row_count) < 0.002, code, 1) for code in (0, 2, 3)]
    coded = [Column("float", item.astype(np.uint8), dictionary) for item in indices]
    plain = [Column("float", dictionary[item]) for item in indices]
    hashes = (
        hash_rows(dict(zip("abc", item, strict=True)), row_count, 7) for item in (coded, plain)
    )
    np.testing.assert_array_equal(*hashes)

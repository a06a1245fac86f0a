"""Sums by node equal NumPy's."""

import numpy as np
import pytest

from fewround.kernels.node_sums import NodeSums


@pytest.mark.parametrize("row_count", [1, 9, 10_001])
@pytest.mark.parametrize(("column_count", "array_count"), [(1, 1), (8, 2), (13, 3)])
def test_each_row_is_added_to_each_of_its_nodes(row_count, column_count, array_count):
    generator, sums = np.random.default_rng(0), NodeSums(300, column_count)
    expected = np.zeros((300, column_count))
    for _ in range(2):
        nodes = generator.integers(-100, 300, (array_count, row_count)).clip(0).astype(np.uint16)
        columns = generator.integers(-9, 9, (column_count, row_count))
        sums.add_rows(nodes, columns)
        for item in nodes:
            np.add.at(expected, item, columns.T)
    np.testing.assert_array_equal(sums.get_totals()[1:], expected[1:])

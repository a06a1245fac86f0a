import numpy as np
import pytest

from fewround.columns.operations import can_be_zero, find_nonzero_rows
from fewround.kernels.likelihood import compute_saturated_log_likelihood
from fewround.kernels.selection import select_rows
from fewround.model.design.design import EncodedBatch
from fewround.model.families.families import FAMILIES_BY_NAME
from fewround.protocol.rows import Column
from tests.support.batches import build_matrix, create_design, draw_batch, read_column

DESIGN = create_design([4, 300], 2)


@pytest.mark.parametrize("indices", [[], [7], [49, 0, 3, 3]])
def test_selection_has_the_indexed_rows(indices):
    batch = draw_batch(np.random.default_rng(0), DESIGN, 50)
    selected = select_rows(batch, np.array(indices, np.intp))
    assert np.array_equal(build_matrix(DESIGN, selected), build_matrix(DESIGN, batch)[indices])
    assert np.array_equal(read_column(selected.response), read_column(batch.response)[indices])
    assert np.array_equal(read_column(selected.exposure), read_column(batch.exposure)[indices])
    assert selected.offset is None and selected.weights is None


@pytest.mark.parametrize("dictionary", [None, [0, 1, 2], [5, 0, -1], [1, 2, 3], [0.0, 4.0, -0.0]])
def test_nonzero_rows_follow_the_dictionary(dictionary):
    values = np.array([0, 1, 2, 2, 0, 1], np.uint8)
    column = Column("float", values, dictionary and np.array(dictionary))
    assert np.array_equal(find_nonzero_rows(column), np.flatnonzero(read_column(column)))


@pytest.mark.parametrize(("dictionary", "expected"), [([1, 2], False), ([0, 1, np.nan], True)])
def test_zero_is_found_beside_an_unused_nan_entry(dictionary, expected):
    column = Column("float", np.array([0, 1], np.uint8), np.array(dictionary))
    assert can_be_zero(column) == expected


@pytest.mark.parametrize("exposures", [[1, 2, 1, 1, 3], [1, 0, 1, 0, 3]])
@pytest.mark.parametrize("name", ["poisson", "binomial", "gaussian"])
def test_likelihood_of_a_dictionary_equals_that_of_its_values(name, exposures):
    indexed = Column("float", np.array([0, 1, 3, 3, 1], np.uint8), np.array([0, 0.5, np.nan, 1]))
    exposure = Column("float", np.array(exposures, float))
    actual, expected = (
        compute_saturated_log_likelihood(
            FAMILIES_BY_NAME[name], 2.0, [EncodedBatch(5, (), (), response, exposure, None, None)]
        )
        for response in (indexed, Column("float", read_column(indexed)))
    )
    assert actual == pytest.approx(expected)

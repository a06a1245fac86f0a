"""The pass of products with the cross table, and the basis of the probes."""

import numpy as np
import pytest
from msgspec import structs

import fewround
from fewround.model.design.saved import load_model
from fewround.passes.wide.cross_products import CrossProductsRequest
from fewround.programs.wide.probes import _FourierBasis
from tests.support.wide_models import create_sparse_rows


@pytest.mark.parametrize("size", [1, 2, 7, 50])
def test_all_probes_are_orthogonal(size):
    basis = _FourierBasis(size)
    probes = np.hstack(list(basis.iterate_batches(0, basis.pair_count, 3)))
    assert probes @ probes.T / basis.pair_count == pytest.approx(np.eye(size), abs=1e-12)


def test_vectors_that_the_kernel_would_overrun_are_refused():
    rows = create_sparse_rows(200, (5, 3), (0.1, 0.1))
    design, _ = load_model(fewround.fit(rows, "claims ~ C(postcode) + C(vehicle)").document)
    effects, vectors = (np.zeros(5), np.zeros(3)), np.ones((3, 2))
    request = CrossProductsRequest(design, np.zeros(1), effects, factor_index=1, vectors=vectors)
    assert request.create_result().products.shape == (5, 2)
    for changes in ({"factor_index": 0}, {"factor_index": -1}, {"vectors": np.ones(3)}):
        with pytest.raises(ValueError, match=r"`(vectors|factor_index)`"):
            CrossProductsRequest(**structs.asdict(request) | changes)

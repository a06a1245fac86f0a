"""A reply that is assembled from earlier ones equals the reply of the workers."""

import numpy as np
import pyarrow as pa
import pytest

from fewround.coordinator.jobs.levels_cache import LevelsCache
from fewround.protocol.datasets import Snapshot
from tests.support.designs import create_levels_request
from tests.support.rows import compute_reply, create_partition_source

SNAPSHOT = Snapshot("claims", "1", ())
COLUMNS = {
    "y": [0, 1, 2, 0],
    "a": ["p", "q", "p", "r"],
    "b": pa.array([1, None, 2, 2]),
    "x": [0.5, 1.5, 2.0, 4.0],
}


def compute_levels(request):
    return compute_reply(request, create_partition_source(COLUMNS, "month", "12"))


def create_cache(*formulas):
    cache = LevelsCache()
    for request in map(create_levels_request, formulas):
        cache.add_reply(SNAPSHOT, request, compute_levels(request))
    return cache


@pytest.mark.parametrize(
    "formula",
    [
        "y ~ 1",
        "y ~ x",
        "y ~ C(month) + x:C(a, Treatment(reference='q'))",
        "y ~ x + C(b, missing='none')",
        "y ~ C(b, missing='?')",  # the reply has None for null rows, whatever their label
    ],
)
def test_reply_combines_the_inputs_of_earlier_formulas(formula):
    cache = create_cache("y ~ C(a) + C(b, missing='none')", "y ~ x + C(month)")
    request = create_levels_request(formula)
    reply, expected = cache.find_reply(SNAPSHOT, request), compute_levels(request)
    assert np.array_equal(reply.sums, expected.sums)
    assert (reply.maxima, reply.labels) == (expected.maxima, expected.labels)


@pytest.mark.parametrize(
    ("formula", "fields"),
    [
        ("y ~ C(a) + month", {}),
        ("y ~ C(x)", {}),
        ("y ~ C(b)", {}),  # its nulls are errors
        ("y ~ log(x)", {}),
        ("x ~ C(a)", {}),
        ("y ~ x", {"where": "a != 'r'"}),
        ("y ~ x", {"exposure": "x"}),
        ("y ~ x", {"family": "gamma"}),
    ],
)
def test_other_inputs_rows_and_families_are_validated(formula, fields):
    cache = create_cache("y ~ C(a) + C(b, missing='none') + x", "y ~ C(b)")
    assert cache.find_reply(SNAPSHOT, create_levels_request(formula, **fields)) is None


@pytest.mark.parametrize("snapshot", [Snapshot("claims", "2", ()), Snapshot("other", "1", ())])
def test_other_snapshots_are_validated(snapshot):
    assert create_cache("y ~ x").find_reply(snapshot, create_levels_request("y ~ x")) is None

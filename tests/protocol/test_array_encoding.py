"""Which large arrays travel as compressed byte planes."""

import numpy as np
import pytest

from fewround.passes.wide.level_sums import round_mantissas
from fewround.protocol.aggregate import Aggregate
from fewround.protocol.codec import create_decoder, encode_value


@pytest.mark.parametrize(
    ("bit_count", "limits"), [(12, (0, 0.3)), (28, (0, 0.55)), (51, (1, 1.01))]
)
def test_rounded_array_is_compressed(bit_count, limits):
    round_mantissas(sums := np.random.default_rng(0).normal(size=50_000), bit_count)
    content = encode_value(Aggregate(sums))
    assert limits[0] <= len(content) / sums.nbytes <= limits[1]
    assert np.array_equal(create_decoder(Aggregate).decode(content).sums, sums)

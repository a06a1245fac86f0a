"""Replies without their blocks of zeros add up to what the dense ones do."""

import math
from unittest.mock import Mock

import numpy as np
import pytest
from msgspec import DecodeError

from fewround.protocol.aggregate import Aggregate, compact_aggregate, merge_aggregates
from fewround.protocol.codec import encode_value
from fewround.protocol.messages import Contribution, Token, decode_worker_message
from fewround.protocol.sparse_sums import BlockPattern, RunningSum

TOKEN = Token(1, "job", 0, "")


def transmit_aggregate(aggregate):
    content = encode_value(("Contribution", TOKEN, 0, 1, 0.0, aggregate))
    return decode_worker_message(content).aggregate, len(content)


@pytest.mark.parametrize("size", [2**13, 2**13 + 1, 50_007])
def test_sparse_and_dense_replies_merge_exactly(size):
    generator = np.random.default_rng(size)
    shares = [0, 0.001, 0.05, 1, *generator.uniform(0, 0.2, 40)]
    arrays = [generator.integers(-99, 99, size) * (generator.random(size) < p) / 4 for p in shares]
    arrays[1][-1] = 1.0
    replies = [transmit_aggregate(compact_aggregate(Aggregate(sums)))[0] for sums in arrays]
    assert [bool(reply.pattern) for reply in replies[:4]] == [True, True, True, False]
    assert {reply.shape for reply in replies} == {(size, 0)}
    for count in (1, 2, len(replies)):
        merged = merge_aggregates(replies[:count])
        assert merged.pattern is None and np.array_equal(merged.sums, sum(arrays[:count]))


def test_information_of_a_large_factor_takes_a_sixteenth_of_its_bytes():
    matrix = np.random.default_rng(0).normal(size=(2000, 2000))
    matrix[50:, 50:] *= np.eye(1950)
    triangle = matrix[np.tri(2000, dtype=bool)]
    reply, byte_count = transmit_aggregate(compact_aggregate(Aggregate(triangle)))
    assert byte_count < triangle.nbytes / 16
    assert np.array_equal(merge_aggregates([reply]).sums, triangle)


@pytest.mark.parametrize(
    ("size", "bits", "shape"),
    [(16, b"\xc0", 8), (16, b"\x80", (1, 8)), (16, b"", 0), (-8, b"", 0), (2**30, bytes(2**24), 0)],
    ids=["missing block", "matrix", "missing bits", "negative size", "excessive size"],
)
def test_inconsistent_pattern_is_an_invalid_message(size, bits, shape):
    with pytest.raises((ValueError, DecodeError), match="pattern"):
        transmit_aggregate(Aggregate(np.ones(shape), pattern=BlockPattern(size, bits)))
    assert Contribution(TOKEN, 0, 1, 0.0, Aggregate(np.ones(8), pattern=BlockPattern(16, b"\x80")))


def test_rounding_error_of_a_running_sum_does_not_grow_with_the_reply_count():
    total, count = RunningSum(1), 5000
    for _ in range(count):
        total.add_sums(np.array([0.1]))
    assert abs(total.compute_total()[0] / math.fsum([0.1] * count) - 1) < 2**-53 * 16


def test_replies_with_one_pattern_are_expanded_once_and_round_like_a_running_sum(monkeypatch):
    generator, size = np.random.default_rng(0), 5003
    is_kept = generator.random(size) < 0.1
    replies = [
        compact_aggregate(Aggregate(generator.normal(size=size) * is_kept)) for _ in range(300)
    ]
    expected = RunningSum(size)
    for reply in replies:
        expected.add_sums(reply.sums, reply.pattern)
    find_blocks = Mock(return_value=replies[0].pattern.find_blocks())
    monkeypatch.setattr(BlockPattern, "find_blocks", find_blocks)
    assert merge_aggregates(replies).sums.tobytes() == expected.compute_total().tobytes()
    assert find_blocks.call_count == 1


def test_replies_whose_common_pattern_keeps_no_block_add_up_to_zeros():
    reply = compact_aggregate(Aggregate(np.zeros(5003)))
    assert np.array_equal(merge_aggregates([reply, reply]).sums, np.zeros(5003))

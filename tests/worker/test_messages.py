import random

import msgspec
import numpy as np
import pytest

from fewround.protocol.aggregate import Aggregate
from fewround.protocol.codec import encode_value
from fewround.protocol.datasets import FileEntry, Inventory, Piece
from fewround.protocol.messages import (
    Contribution,
    Scan,
    ScanReply,
    Token,
    decode_coordinator_message,
    decode_worker_message,
)
from tests.support.fuzzing import scale_count

DECODING_ERRORS = (msgspec.DecodeError, ValueError)


def create_contribution(value):
    aggregate = Aggregate(sums=np.full(6, value), maxima=[1.0], labels={"area": {"A", 2}})
    return Contribution(Token(1, "job", 2, "digest"), 0, 10, 0.1, aggregate)


def test_contribution_round_trips():
    decoded = decode_worker_message(encode_value(create_contribution(0.1)))
    np.testing.assert_array_equal(decoded.aggregate.sums, np.full(6, 0.1))
    assert decoded.aggregate.labels == {"area": {"A", 2}}


@pytest.mark.parametrize("value", [np.nan, np.inf])
def test_array_that_is_not_finite_is_rejected(value):
    with pytest.raises(DECODING_ERRORS, match="not finite"):
        decode_worker_message(encode_value(create_contribution(value)))


@pytest.mark.parametrize("name", ["..", "../other", "/etc", "a/b", "", "a\n"])
def test_dataset_name_cannot_leave_the_data_directory(name):
    with pytest.raises(msgspec.ValidationError):
        decode_coordinator_message(encode_value(Scan(1, name, None, None)))


def test_damaged_messages_raise_only_decoding_errors():
    generator = random.Random(0)
    inventory = Inventory((FileEntry("a", "0" * 32, 5, Piece(9, 0, 5)),))
    messages = [create_contribution(1.0), ScanReply(1, "claims", None, "v", inventory)]
    rejected_count = 0
    for content in map(encode_value, messages):
        for length in range(len(content)):
            with pytest.raises(DECODING_ERRORS):
                decode_worker_message(content[:length])
        with pytest.raises(DECODING_ERRORS):
            decode_worker_message(content + b"\0")
        for _ in range(scale_count(20_000)):
            damaged = bytearray(content)
            for _ in range(generator.randint(1, 4)):
                damaged[generator.randrange(len(damaged))] = generator.randrange(256)
            try:
                decode_worker_message(damaged)
            except DECODING_ERRORS:
                rejected_count += 1
    assert rejected_count > scale_count(20_000)

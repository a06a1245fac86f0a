"""A relay never overwrites sums that the leader can still read."""

import os
import random

import numpy as np
import pytest
from msgspec import DecodeError

from fewround.coordinator.relays import shared_sums
from fewround.protocol.aggregate import Aggregate
from fewround.protocol.codec import create_decoder, encode_value
from fewround.protocol.messages import Contribution, Token, decode_worker_message


@pytest.fixture
def transfer_sums(monkeypatch):
    """Return a function that passes sums from a writer to a reader, or returns None if full."""
    monkeypatch.setattr(shared_sums, "_CAPACITY_BYTES", 2**18)
    descriptor = shared_sums.create_memory()
    writer, reader = shared_sums.SumsWriter(descriptor), shared_sums.SumsReader(descriptor)
    os.close(descriptor)
    decoder = create_decoder(Aggregate, reader.read_sums)

    def transfer_array(sums):
        writer.free_ranges(reader.pop_unused_offsets())
        location = writer.write_sums(sums)
        return decoder.decode(encode_value(Aggregate(location))).sums if location else None

    return transfer_array


def test_sums_stay_intact_while_any_view_of_them_exists(transfer_sums):
    generator, held, outcomes = random.Random(0), {}, set()
    for value in range(2000):
        sums = transfer_sums(np.full(generator.randint(1024, 8000), float(value)))
        outcomes.add(sums is None)
        if sums is not None:
            assert not sums.flags.writeable
            held[value] = sums[generator.randrange(1000) :][::2]
        if held and generator.random() < (0.4 if value % 400 < 200 else 0.9):
            del held[generator.choice(list(held))]
        assert all((view == expected).all() for expected, view in held.items())
    assert outcomes == {False, True}
    held.clear()
    del sums
    assert transfer_sums(np.ones(2**15)) is not None


def test_worker_cannot_refer_to_the_shared_memory():
    descriptor = shared_sums.create_memory()
    location = shared_sums.SumsWriter(descriptor).write_sums(np.ones(2000))
    os.close(descriptor)
    reply = Contribution(Token(1, "job", 0, ""), 0, 1, 0.0, Aggregate(location))
    with pytest.raises((DecodeError, ValueError), match="unknown extension"):
        decode_worker_message(encode_value(reply))

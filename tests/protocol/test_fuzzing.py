"""Seeded damage to every direction of the protocol, in bytes and in structure."""

import functools
import operator
import random

import msgspec
import numpy as np
import pytest

from fewround.passes.registry import decode_request
from fewround.passes.row_hashes import HashRequest
from fewround.programs.fit import fit_model
from fewround.protocol import messages
from fewround.protocol.aggregate import Aggregate, DataError
from fewround.protocol.codec import encode_value
from fewround.protocol.datasets import FileEntry, Inventory
from fewround.protocol.hash_samples import HashSample, HashSettings
from fewround.protocol.specification import FitOptions, ModelSpecification
from tests.support.combinations import RICH_MODELS, create_rows
from tests.support.fuzzing import scale_count
from tests.support.portfolios import create_frame, fit_blocks
from tests.support.rows import create_source, run_program

TOKEN = messages.Token(1, "job", 2, "digest")


def encode_array(shape, content):
    return msgspec.msgpack.Ext(1, msgspec.msgpack.encode((shape, content)))


REPLACEMENTS = [
    *(None, True, -1, 0, 2**63, -(2**63), 0.5, np.nan, np.inf, "", "x", b"\xff"),
    *([], [[]], [None] * 9, {}, {"x": None}, {1: 2}),
    msgspec.msgpack.Ext(2, b""),
    msgspec.msgpack.Ext(1, b"\x92"),
    *(encode_array(shape, bytes(8)) for shape in ([], [2], [-1], [1] * 99, [2**64 - 1], [0.5])),
    *(encode_array(shape, b"") for shape in ([0, 2**62], [0, -1], [2**32, 2**32])),
    encode_array([1], bytes(7)),
]


@pytest.fixture(scope="module")
def samples():
    """Valid values by decoder."""
    exchanges = []
    formula = "y ~ C(a, fallback=1) + cut(x, [-inf, 0, inf]) + poly(z, 2)"
    fit_blocks([create_frame("gamma")], formula, "gamma", where="w > 1", exchanges=exchanges)
    requests = {}  # one of each kind
    for formula, options in RICH_MODELS:
        model = msgspec.convert({"formula": formula, **options}, ModelSpecification)
        run_program(fit_model(model, FitOptions()), [create_source(create_rows(600))], exchanges)
    for exchange in exchanges:
        requests.setdefault(type(exchange.request), exchange.request)
    sample = HashSample(9, bytes(8), b"\1", 1, 1, True, (1, 2), (2,), 3)
    ranges = (("0" * 32, 0, 5),)
    aggregate = Aggregate(
        sums=np.ones(6),
        maxima=[1.0],
        labels={"area": {"A", 2, None}},
        errors=[DataError("null_value", "x", "problem")],
        samples=[(ranges[0], sample)],
    )
    inventory = Inventory((FileEntry("a", "0" * 32, 5, is_live=True),), schemas=(b"\x80",))
    delta = messages.InventoryDelta("earlier", ("b",), 1)
    return {
        "worker": [
            messages.Registration(None, ("0" * 32,)),
            messages.Contribution(TOKEN, 0, 10, 0.1, aggregate),
            messages.ScanReply(1, "claims", None, "version", inventory),
            messages.ScanReply(1, "claims", None, "version", inventory, delta=delta),
            messages.OwnRanges("claims", ranges, ranges),
            messages.TaskFailure(TOKEN, 0, None, "cause"),
            messages.Heartbeat((messages.TaskProgress("job", 1, 0, 0.5, 3),), True, 1.0),
        ],
        "coordinator": [
            messages.Scan(1, "claims", None, "job"),
            messages.Task(TOKEN, 0, (0, 1.0), "claims", (("0" * 32, 0, 5),), msgspec.Raw(b"\x80")),
            messages.Cancellation(TOKEN, 0),
            messages.HeartbeatRequest(1.0),
            messages.PreparationRequest("job", "claims", (msgspec.Raw(b"\x80"),)),
        ],
        "request": [*requests.values(), HashRequest(HashSettings(1, ("a",)), 9, (2,))],
    }


def damage_bytes(content, generator):
    index = generator.randrange(len(content))
    inserted = generator.randbytes(generator.randint(0, 2))
    return content[:index] + inserted + content[index + generator.randint(0, 2) :]


def list_paths(value):
    keys = value if isinstance(value, dict) else range(len(value) if type(value) is list else 0)
    return [(key, *path) for key in keys for path in [(), *list_paths(value[key])]]


def damage_structure(content, paths, generator):
    """Replace one value at any depth, which random bytes seldom do without breaking the framing."""
    document = msgspec.msgpack.decode(content)
    *parents, key = generator.choice(paths)
    functools.reduce(operator.getitem, parents, document)[key] = generator.choice(REPLACEMENTS)
    return msgspec.msgpack.encode(document)


@pytest.mark.parametrize(
    ("name", "decode"),
    [
        ("worker", messages.decode_worker_message),
        ("coordinator", messages.decode_coordinator_message),
        ("request", decode_request),
    ],
)
def test_damaged_value_is_rejected_or_can_be_sent_again(samples, name, decode):
    generator = random.Random(0)
    accepted_count = rejected_count = 0
    for content in map(encode_value, samples[name]):
        paths = list_paths(msgspec.msgpack.decode(content))
        for _ in range(scale_count(1000)):
            for damaged in (
                damage_bytes(content, generator),
                damage_structure(content, paths, generator),
            ):
                try:
                    value = decode(damaged)
                except (msgspec.DecodeError, ValueError):
                    rejected_count += 1
                else:
                    assert type(decode(encode_value(value))) is type(value)
                    accepted_count += 1
    assert rejected_count > accepted_count > scale_count(100)

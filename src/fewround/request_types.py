"""Every computation that a worker accepts, and the protocol version derived from them."""

import functools
import operator
from typing import Any

import msgspec
import xxhash

import fewround.blocks.fingerprints  # each of these modules defines requests
import fewround.estimation.requests
import fewround.model.requests
import fewround.review.recomputation
import fewround.review.requests
from fewround.protocol.codec import create_decoder
from fewround.protocol.exchange import Request
from fewround.protocol.messages import CoordinatorMessage, WorkerMessage


def _list_subclasses(base: type[Request]) -> list[type[Request]]:
    """Return the subclasses in an order that does not depend on the order of imports."""
    children = sorted(base.__subclasses__(), key=lambda child: child.__name__)
    return [found for child in children for found in (child, *_list_subclasses(child))]


def compute_protocol_version(*types: Any) -> str:
    """Return the release, with a digest of the fields, types and constraints of `types`."""
    schemas = msgspec.json.schema_components(types, schema_hook=lambda _: {"type": "array"})
    return f"{fewround.__version__}-{xxhash.xxh3_64_hexdigest(msgspec.json.encode(schemas))}"


AnyRequest = functools.reduce(operator.or_, _list_subclasses(Request))
PROTOCOL_VERSION = compute_protocol_version(CoordinatorMessage, WorkerMessage, AnyRequest)
decode_request = create_decoder(AnyRequest).decode

"""The content of an exchange log. No I/O.

A log only grows. It is a sequence of *batches*, each of which is written in *chunks* that fit in
one transaction. A batch counts only if all of its chunks are there.
"""

import secrets
from collections.abc import Iterable, Iterator
from dataclasses import dataclass, field

import msgspec
import xxhash
from msgspec import Raw, Struct

from fewround.coordinator.manifests.assignments import Entry
from fewround.passes.registry import PROTOCOL_VERSION
from fewround.protocol.exchange import Exchange
from fewround.protocol.messages import Token

CHUNK_BYTES = 3 * 2**18


class SavedRecord(Struct, frozen=True, array_like=True):
    """What the manifest needs of an exchange with the workers."""

    token: Token
    contributions: list[tuple[str, int, float]]  # the worker, row count and seconds of each
    assignment_index: int | None  # in `SavedLog.assignments`; None unless it covers the snapshot
    row_count: int
    discarded: dict[str, int]
    scanned_workers: list[str]
    seconds: float
    byte_count: int


class SavedExchange(Struct, frozen=True, array_like=True):
    digest: str  # from `compute_exchange_digest`
    reply: Raw  # the merged `Aggregate`
    record: SavedRecord | None  # None if the leader had the reply in a cache


class Batch(Struct, frozen=True, array_like=True):
    first_index: int  # `exchanges` replace those from this index on
    exchanges: list[SavedExchange]
    assignments: list[Entry]
    started_at: float  # of the job, under its first leader


class _Chunk(Struct, frozen=True, array_like=True):
    protocol_version: str
    batch_id: str
    remaining_count: int  # of the chunks of its batch
    content: bytes


@dataclass(slots=True)
class SavedLog:
    exchanges: list[SavedExchange] = field(default_factory=list)
    assignments: list[Entry] = field(default_factory=list)
    started_at: float | None = None


def compute_exchange_digest(exchange: Exchange, token_digest: str) -> str:
    """Return a digest of all that determines the reply. `token_digest` is `Token.digest`."""
    scope = exchange.accepts_quorum, float(exchange.quorum_share), exchange.block_ids
    fields = token_digest, *scope, exchange.new_block_ids
    return xxhash.xxh3_128_hexdigest(msgspec.msgpack.encode(fields, order="deterministic"))


def split_batch(batch: Batch) -> Iterator[bytes]:
    content, batch_id = msgspec.msgpack.encode(batch), secrets.token_hex(8)
    starts = range(0, len(content), CHUNK_BYTES)
    for number, start in enumerate(starts, 1):
        part = content[start : start + CHUNK_BYTES]
        yield msgspec.msgpack.encode(_Chunk(PROTOCOL_VERSION, batch_id, len(starts) - number, part))


def decode_log(chunks: Iterable[bytes]) -> SavedLog:
    """Raise `ValueError` if the log is damaged, or is that of another release."""
    log, pending = SavedLog(), list[_Chunk]()
    for content in chunks:
        chunk = msgspec.msgpack.decode(content, type=_Chunk)
        if chunk.protocol_version != PROTOCOL_VERSION:
            raise ValueError(f"the log has the protocol version {chunk.protocol_version}")
        pending = (
            [*pending, chunk] if pending and pending[0].batch_id == chunk.batch_id else [chunk]
        )
        if not chunk.remaining_count:
            batch = msgspec.msgpack.decode(b"".join(item.content for item in pending), type=Batch)
            if batch.first_index > len(log.exchanges):
                raise ValueError(f"the log lacks the exchange {len(log.exchanges)}")
            log.exchanges[batch.first_index :] = batch.exchanges
            log.assignments += batch.assignments
            log.started_at = batch.started_at
    return log

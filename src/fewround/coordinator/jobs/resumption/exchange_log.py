"""Saves a job's merged replies, and replays those of an earlier leader (journal/resumption.md).

A program is a function of its replies, and a reply is a function of the request and the snapshot.
So a saved reply is valid exactly if the program repeats its request. The log is a cache: without
it, or from the first request that differs, the workers compute the replies again.
"""

import asyncio
import time
from collections import deque
from collections.abc import Sequence
from contextlib import suppress
from dataclasses import dataclass

import msgspec
import structlog
from msgspec import Raw
from msgspec.structs import replace

from fewround.coordinator.core.events import AcceptedContribution, ResumeProgram
from fewround.coordinator.core.parts import Part
from fewround.coordinator.jobs.attempts import JobAttempts
from fewround.coordinator.jobs.resumption.entries import (
    Batch,
    SavedExchange,
    SavedLog,
    SavedRecord,
    compute_exchange_digest,
    decode_log,
    split_batch,
)
from fewround.coordinator.jobs.resumption.parts import PartsEncoder, restore_parts
from fewround.coordinator.manifests.assignments import Entry
from fewround.coordinator.manifests.documents import ExchangeRecord, list_covering_records
from fewround.protocol.aggregate import Aggregate, merge_aggregates
from fewround.protocol.codec import create_decoder, encode_value
from fewround.protocol.datasets import Snapshot
from fewround.protocol.exchange import Exchange
from fewround.protocol.manifest_parts import assign_slots
from fewround.store.interface import StoreError, StoreFormatError
from fewround.store.repository import Repository

MAXIMUM_JOB_BYTES = 2**27  # of replies, saved or not; a job that exceeds it keeps those so far
MAXIMUM_TOTAL_BYTES = 2**28
# Replies are saved once their mean time on a worker exceeds this minimum, and this multiple of the
# estimated time of the write.
_MINIMUM_WORK_SECONDS = 0.5
_WORK_RATIO = 10
_WRITE_SECONDS_PER_BYTE = 5e-8
_CHECKPOINT_SECONDS_PER_BLOCK = 1.5e-6
_SAVE_DELAY_SECONDS = 0.05  # the next exchange starts first, and a job's last reply is not saved

logger = structlog.get_logger()

_decode_reply = create_decoder(Aggregate).decode


@dataclass(slots=True)
class LogBudget:
    """The bytes that the logs of one leadership may still take."""

    free_bytes: int = MAXIMUM_TOTAL_BYTES


@dataclass(frozen=True, slots=True)
class _UnsavedExchange:
    exchange: Exchange
    token_digest: str
    reply: Aggregate
    byte_count: int
    record: ExchangeRecord | None


class ExchangeLog:
    """The log of one execution. A failure of the store only ends the logging."""

    def __init__(
        self,
        repository: Repository,
        budget: LogBudget,
        attempts: JobAttempts,
        job_id: str,
        snapshot: Snapshot,
    ) -> None:
        self.started_at = time.time()  # of the job, perhaps under an earlier leader
        self.replayed_count = 0
        self._repository = repository
        self._budget = budget
        self._job_id = job_id
        self._snapshot = snapshot
        self._attempts = attempts
        # Otherwise leaders that end soon after each other could leave it without any progress.
        self._saves_each_exchange = attempts.has_seen_crash(job_id)
        self._replayable: deque[SavedExchange] = deque()
        self._loaded_assignments: list[Entry] = []
        self._replayed_records: dict[int, SavedRecord] = {}  # by the id of their `ExchangeRecord`
        self._unsaved: list[_UnsavedExchange] = []
        self._saved_count = self._assignment_count = self._chunk_count = self._byte_count = 0
        self._encoder = PartsEncoder(snapshot)
        self._is_accepting = self._is_writable = True
        self._write_lock = asyncio.Lock()
        self._writer: asyncio.Task[None] | None = None

    @property
    def has_replayable_exchanges(self) -> bool:
        return bool(self._replayable)

    def count_replayable_records(self) -> int:
        return sum(saved.record is not None for saved in self._replayable)

    async def load_exchanges(self) -> None:
        """Read what earlier leaders have saved."""
        if not self._attempts.is_resumed(self._job_id):
            return
        try:
            chunks = await self._repository.load_exchange_log(self._job_id)
            log = await asyncio.to_thread(decode_log, chunks) if chunks else SavedLog()
        except (StoreFormatError, ValueError, msgspec.DecodeError) as error:
            logger.warning("exchange_log_discarded", job_id=self._job_id, error=str(error))
            await self._repository.delete_exchange_log(self._job_id)
            return
        self._replayable, self._loaded_assignments = deque(log.exchanges), log.assignments
        self._chunk_count, self._assignment_count = len(chunks), len(log.assignments)
        self._count_bytes(sum(map(len, chunks)))
        self.started_at = log.started_at or self.started_at
        self._attempts.record_inherited_log(self._job_id, len(log.exchanges))

    def replay_exchange(
        self, exchange: Exchange, token_digest: str
    ) -> tuple[Aggregate, ExchangeRecord | None] | None:
        """Return the next saved reply if it answers `exchange`, and otherwise discard the rest.

        The record's contributions have no rows until `restore_rows`.
        """
        saved, reply = self._replayable.popleft(), None
        if saved.digest == compute_exchange_digest(exchange, token_digest):
            with suppress(ValueError, msgspec.DecodeError):  # the sum of the replies overflowed
                reply = _decode_reply(saved.reply)
        if reply is None:
            logger.info("exchange_log_diverged", job_id=self._job_id, exchange=exchange.name)
            self._replayable.clear()
            return None
        reply = merge_aggregates([reply]) if reply.pattern else reply
        self._saved_count = self.replayed_count = self.replayed_count + 1
        if saved.record is None:
            return reply, None
        record = _create_record(exchange, saved.record)
        self._replayed_records[id(record)] = saved.record
        return reply, record

    def restore_rows(self, records: Sequence[ExchangeRecord]) -> None:
        """Give their rows to the replayed contributions that the manifest lists."""
        restored = {}
        for record in list_covering_records(records):
            saved = self._replayed_records.get(id(record))
            if saved is None or (index := saved.assignment_index) is None:
                continue
            if index not in restored:
                entries = self._loaded_assignments[: index + 1]
                restored[index] = restore_parts(entries, self._snapshot)
            slots = assign_slots([(worker, count) for worker, count, _ in saved.contributions])
            record.result.contributions[:] = [
                replace(item, ranges=restored[index][slot])
                for item, slot in zip(record.result.contributions, slots, strict=True)
            ]

    def add_exchange(
        self, exchange: Exchange, token_digest: str, reply: Aggregate, record: ExchangeRecord | None
    ) -> None:
        """Append `reply`, which must not change, and save it if the unsaved work is worth that."""
        reply.sums.flags.writeable, byte_count = False, reply.estimate_bytes()
        free_bytes = min(self._budget.free_bytes, MAXIMUM_JOB_BYTES - self._byte_count)
        self._is_accepting &= byte_count <= free_bytes
        if self._is_accepting:
            self._count_bytes(byte_count)
            self._unsaved.append(
                _UnsavedExchange(exchange, token_digest, reply, byte_count, record)
            )
        if (self._writer is None or self._writer.done()) and self._is_worth_saving():
            self._writer = asyncio.create_task(self._save_while_worthwhile())

    async def save_exchanges(self) -> None:
        """Save all unsaved exchanges, unless the store has yet to accept the job."""
        async with self._write_lock:
            if not (self._is_writable and self._unsaved and self._job_id in self._repository.jobs):
                return
            unsaved, self._unsaved = self._unsaved, []
            self._is_writable = False  # it stays so unless the whole batch is written
            try:
                if await self._write_batch(unsaved):
                    self._is_writable = True
                    self._saved_count += len(unsaved)
                    await self._attempts.record_progress(self._job_id, self._saved_count)
            except StoreError as error:
                logger.info("exchange_log_ended", job_id=self._job_id, error=str(error))
            finally:
                self._is_accepting &= self._is_writable

    def close(self) -> None:
        """Release the log's share of the budget. The job's final status deletes the log."""
        if self._writer:
            self._writer.cancel()
        self._count_bytes(-self._byte_count)
        self._unsaved, self._is_accepting = [], False

    def abandon_exchanges(self) -> None:
        """The job starts again without this log, so no record of it is a replayed one."""
        self.close()
        self.replayed_count = 0

    async def _save_while_worthwhile(self) -> None:
        while self._is_writable and self._is_worth_saving():
            await asyncio.sleep(0 if self._saves_each_exchange else _SAVE_DELAY_SECONDS)
            await self.save_exchanges()

    def _is_worth_saving(self) -> bool:
        records = [item.record for item in self._unsaved if item.record]
        if not records or self._job_id not in self._repository.jobs:
            return False
        write_seconds = _WRITE_SECONDS_PER_BYTE * sum(item.byte_count for item in self._unsaved)
        if not self._encoder.has_checkpoint:
            write_seconds += _CHECKPOINT_SECONDS_PER_BLOCK * self._snapshot.block_count
        work_seconds = sum(map(_measure_work, records))
        minimum_seconds = max(_MINIMUM_WORK_SECONDS, _WORK_RATIO * write_seconds)
        return self._saves_each_exchange or work_seconds >= minimum_seconds

    async def _write_batch(self, unsaved: Sequence[_UnsavedExchange]) -> bool:
        chunks = await asyncio.to_thread(lambda: list(split_batch(self._create_batch(unsaved))))
        if self._byte_count:  # otherwise it was closed meanwhile
            self._count_bytes(sum(map(len, chunks)) - sum(item.byte_count for item in unsaved))
        for chunk in chunks:  # other writes can pass between them
            if not await self._repository.extend_exchange_log(
                self._job_id, self._chunk_count, chunk
            ):
                return False
            self._chunk_count += 1
        return True

    def _create_batch(self, unsaved: Sequence[_UnsavedExchange]) -> Batch:
        batch = Batch(self._saved_count, [], [], self.started_at)
        for item in unsaved:
            record = self._describe_record(item.record, batch.assignments) if item.record else None
            digest = compute_exchange_digest(item.exchange, item.token_digest)
            batch.exchanges.append(SavedExchange(digest, Raw(encode_value(item.reply)), record))
        return batch

    def _describe_record(self, record: ExchangeRecord, assignments: list[Entry]) -> SavedRecord:
        """Return the saved form of `record`, and append any new entry to `assignments`."""
        result = record.result
        is_covering = result.row_count == self._snapshot.row_count
        if is_covering and (entry := self._encoder.encode_parts(result.contributions)):
            assignments.append(entry)
            self._assignment_count += 1
        return SavedRecord(
            result.token,
            [(item.worker, item.ranges.row_count, item.seconds) for item in result.contributions],
            self._assignment_count - 1 if is_covering else None,
            result.row_count,
            result.discarded,
            result.scanned_workers,
            record.seconds,
            record.byte_count,
        )

    def _count_bytes(self, byte_count: int) -> None:
        self._byte_count += byte_count
        self._budget.free_bytes -= byte_count


def _measure_work(record: ExchangeRecord) -> float:
    """Return a worker's mean seconds, which unlike those of the exchange include no queue."""
    contributions = record.result.contributions
    worker_count = len({item.worker for item in contributions})
    return sum(item.seconds for item in contributions) / max(worker_count, 1)


def _create_record(exchange: Exchange, saved: SavedRecord) -> ExchangeRecord:
    no_rows, no_sums = Part(), Aggregate()
    contributions = [
        AcceptedContribution(worker, saved.token, no_rows, no_sums, seconds)
        for worker, _, seconds in saved.contributions
    ]
    result = ResumeProgram(
        saved.token.job_id,
        saved.token,
        contributions,
        saved.row_count,
        saved.discarded,
        saved.scanned_workers,
    )
    return ExchangeRecord(exchange, result, saved.seconds, saved.byte_count)

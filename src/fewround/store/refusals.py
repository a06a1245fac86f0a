"""The commits of each dataset that made no snapshot, whose delayed duplicates must not commit."""

import xxhash
from msgspec.structs import replace

from fewround.protocol.commit import CommitOutcome, Obstacle
from fewround.store.interface import ConflictError
from fewround.store.records import RefusedCommit

_RETAINED_COUNT = 256  # for each dataset
_MAXIMUM_MESSAGE_LENGTH = 2000


class RefusalLog:
    """A ring buffer for each dataset. Its keys follow `REFUSAL_PREFIX` in the store."""

    def __init__(self, records: dict[str, RefusedCommit]) -> None:
        self.records = records

    def find_outcome(self, name: str, request_id: str) -> CommitOutcome | None:
        """Raise `ConflictError` if only the digest of the refused request remains."""
        digest = _hash_request_id(request_id)
        for record in self._list_records(name):
            if record.request_id == request_id:
                return record.outcome
            if digest in record.evicted_digests:
                raise ConflictError(
                    f"A commit with request_id {request_id!r} was refused or changed nothing. "
                    "Use a new request_id."
                )
        return None

    def create_record(self, request_id: str, outcome: CommitOutcome) -> tuple[str, RefusedCommit]:
        """Return the next key, and a record of `outcome` without its lists of files."""
        sequence = max((x.sequence + 1 for x in self._list_records(outcome.dataset)), default=0)
        summary = replace(
            outcome,
            obstacles=[
                Obstacle(x.code, x.message[:_MAXIMUM_MESSAGE_LENGTH]) for x in outcome.obstacles
            ],
            changes=[],
            tombstoned=[],
            uncommitted=[],
            proposal=None,
            column_types={},
            omitted_counts={},
        )
        key = f"{outcome.dataset}/{sequence % _RETAINED_COUNT}/"
        digests: tuple[int, ...] = ()
        if evicted := self.records.get(key):
            digests = (*evicted.evicted_digests, _hash_request_id(evicted.request_id))
        return key, RefusedCommit(sequence, request_id, summary, digests)

    def _list_records(self, name: str) -> list[RefusedCommit]:
        return [record for record in self.records.values() if record.outcome.dataset == name]


def remove_messages(record: RefusedCommit) -> RefusedCommit:
    """Return a record that is small enough for the reserve of a full store."""
    message = "The commit was refused while the store was full."
    obstacles = [Obstacle(x.code, message) for x in record.outcome.obstacles]
    return replace(record, outcome=replace(record.outcome, obstacles=obstacles, silent_workers=[]))


def _hash_request_id(request_id: str) -> int:
    return xxhash.xxh3_64_intdigest(request_id.encode())

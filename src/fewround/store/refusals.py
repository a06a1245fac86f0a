"""The latest refused commits of each dataset, whose delayed duplicates must not commit."""

from msgspec.structs import replace

from fewround.protocol.commit import CommitOutcome, Obstacle
from fewround.store.records import RefusedCommit

_RETAINED_COUNT = 256  # for each dataset
_MAXIMUM_MESSAGE_LENGTH = 2000


class RefusalLog:
    """A ring buffer for each dataset. Its keys follow `REFUSAL_PREFIX` in the store."""

    def __init__(self, records: dict[str, RefusedCommit]) -> None:
        self.records = records

    def find_outcome(self, name: str, request_id: str) -> CommitOutcome | None:
        return next(
            (x.outcome for x in self._list_records(name) if x.request_id == request_id), None
        )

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
            retained=[],
            column_types={},
            omitted_counts={},
        )
        key = f"{outcome.dataset}/{sequence % _RETAINED_COUNT}/"
        return key, RefusedCommit(sequence, request_id, summary)

    def _list_records(self, name: str) -> list[RefusedCommit]:
        return [record for record in self.records.values() if record.outcome.dataset == name]

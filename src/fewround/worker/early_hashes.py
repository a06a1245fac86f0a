"""The files that a worker hashes after its scan for a commit, before the commit's task arrives.

The leader needs every worker's scan for that task. See journal/night-decoding.md.
"""

import secrets
from functools import partial

from msgspec import Raw

from fewround.blocks.scanning.scanner import Scanner
from fewround.passes.row_hashes import HashRequest
from fewround.protocol.codec import encode_value
from fewround.protocol.messages import Task, Token, count_rows
from fewround.protocol.schema import decode_schema
from fewround.worker.segment_planner import SegmentPlanner
from fewround.worker.segments.groups import group_restated_ranges

EARLY_RANK = (-(2**31) - 1, 0.0)  # above every job and commit
_MAXIMUM_CORE_ROW_COUNT = 2**24  # so a commit that is refused has delayed jobs by about a second
_MAXIMUM_OWN_SHARE = 1 / 5  # of the packed rows; a larger delivery's own task also packs its files


class EarlyHashPlanner:
    """A wrong guess only wastes time, since a saved sample serves only a compatible request."""

    def __init__(self, scanner: Scanner, segments: SegmentPlanner) -> None:
        self._scanner, self._segments = scanner, segments
        # By dataset. A restart loses both, so an early task that ends the process is not repeated.
        self._requests: dict[str, HashRequest] = {}
        self._scanned_ids: dict[str, set[str]] = {}  # of the previous commit's scan

    def record_request(self, dataset: str, request: HashRequest) -> None:
        self._requests[dataset] = HashRequest(request.settings, request.maximum_hash)

    def create_task(self, dataset: str) -> Task | None:
        """Return one for the new files that continue or restate this worker's own series.

        The leader assigns those to this worker. The previous commit must have typed their columns.
        """
        segments = self._segments.get_dataset(dataset)
        find_files = partial(self._scanner.find_files, dataset)
        block_ids = set(filter(find_files, (file.block_id for file in self._scanner.list_files())))
        known_ids, self._scanned_ids[dataset] = self._scanned_ids.get(dataset, block_ids), block_ids
        if (request := self._requests.get(dataset)) is None:
            return None
        own_ids = segments.usage.list_assigned_ids()
        records = [
            record
            for record in segments.list_records()
            if record.core_index is not None and any(x[0] in own_ids for x in record.sources)
        ]
        new_ids = sorted(block_ids - known_ids) if records else ()
        files = (file for block_id in new_ids for file in find_files(block_id)[:1])
        candidates = tuple(
            (file.block_id, file.start, file.stop)
            for file in files
            if not (file.piece or file.remote)
            if decode_schema(file.schema).keys() <= request.settings.column_types.keys()
        )
        groups = group_restated_ranges(candidates, records, find_files, includes_held=True)
        ranges = tuple(rows for _, group in groups for rows in group)
        limit = _MAXIMUM_CORE_ROW_COUNT * self._segments.catalog.core_count
        own_row_count = count_rows({rows for record in records for rows in record.sources})
        if not 0 < count_rows(ranges) <= min(limit, _MAXIMUM_OWN_SHARE * own_row_count):
            return None
        token = Token(0, secrets.token_hex(8), 0, "")
        return Task(token, 0, EARLY_RANK, dataset, ranges, Raw(encode_value(request)))

"""The request by which a worker has its cores build segments. No coordinator sends it."""

from fewround.passes.row_hashes import HashRequest, HashResult
from fewround.protocol.exchange import Request
from fewround.segments.format import SegmentHints


class _LocalRequest(Request[HashResult], frozen=True):
    @property
    def has_next_task(self) -> bool:
        return False

    @property
    def is_idle_work(self) -> bool:
        return True


class PackRequest(_LocalRequest, frozen=True):
    """Packs the task's rows, whether or not segments have them. A failure only leaves them out."""

    hints: SegmentHints
    names: frozenset[str] | None  # the columns; None packs all that a narrow table's models may use
    hashing: HashRequest | None = None  # of a commit, which shares the decode and gives the reply
    is_replica: bool = False  # True writes the segments to free disk space, and loads none
    is_concurrent: bool = False  # True shares the core with jobs, instead of waiting for them
    adds_rows: bool = True  # False only replaces the claims of sources that a segment has
    purged_id: str = ""  # only copies this segment's claims, without its `replaced_sources`

    def create_result(self) -> HashResult:
        return HashResult()

    def list_cached_names(self) -> frozenset[str]:
        """Return the columns that a commit leaves in the cache, for the checks of a night's files.

        Those of many responses would not fit, and each is decoded quickly.
        """
        if not self.hashing or self.hashing.snapshot_row_count:
            return frozenset()
        return self.hints.list_names() - (self.hints.response_names if self.adds_rows else set())

    @property
    def is_divisible(self) -> bool:
        return True

    @property
    def uses_column_cache(self) -> bool:
        return self.hashing is None and self.names is not None

    @property
    def waits_for_core(self) -> bool:
        return not self.is_concurrent


class LoadRequest(_LocalRequest, frozen=True):
    """Reads and verifies the segments of the task's rows that have the columns `names`."""

    names: frozenset[str]
    own_segment_ids: frozenset[str] | None = None  # the dataset's others then count as borrowed

    def create_result(self) -> HashResult:
        return HashResult()

"""The request by which a worker has its cores build segments. No coordinator sends it."""

from fewround.passes.row_hashes import HashRequest, HashResult
from fewround.protocol.exchange import Request
from fewround.segments.format import SegmentHints


class PackRequest(Request[HashResult], frozen=True):
    """Packs the task's rows, whether or not segments have them. A failure only leaves them out."""

    hints: SegmentHints
    names: frozenset[str] | None  # the columns; None packs all that a narrow table's models may use
    hashing: HashRequest | None = None  # of a commit, which shares the decode and gives the reply
    is_replica: bool = False  # True writes the segments to free disk space, and loads none
    is_concurrent: bool = False  # True shares the core with jobs, instead of waiting for them

    def create_result(self) -> HashResult:
        return HashResult()

    @property
    def is_divisible(self) -> bool:
        return True

    @property
    def uses_column_cache(self) -> bool:
        return self.hashing is None and self.names is not None

    @property
    def has_next_task(self) -> bool:
        return False

    @property
    def is_idle_work(self) -> bool:
        return True

    @property
    def waits_for_core(self) -> bool:
        return not self.is_concurrent


class LoadRequest(Request[HashResult], frozen=True):
    """Reads and verifies the segments of the task's rows that have the columns `names`."""

    names: frozenset[str]

    def create_result(self) -> HashResult:
        return HashResult()

    @property
    def has_next_task(self) -> bool:
        return False

    @property
    def is_idle_work(self) -> bool:
        return True

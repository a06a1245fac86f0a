"""What a session needs from the code that reads rows.

`TaskRunner` implements it for one core, in the worker's process. `EnginePool` implements it for
several, by calling the same methods of a `TaskRunner` in each child process.
"""

from collections.abc import Sequence, Set
from dataclasses import dataclass
from pathlib import Path
from typing import Any, Protocol

from fewround.blocks.caches.derived_store import SUMS, DerivedStore
from fewround.passes.contract import DesignRequest
from fewround.passes.wide.level_sums import EffectsRequest
from fewround.protocol.exchange import Request
from fewround.protocol.messages import Contribution, Task, TaskFailure
from fewround.worker.output_directory import OutputDirectory
from fewround.worker.segments.records import SegmentRecord

IDLE_RANK = (2**31, 0.0)  # below the rank of every job
PREPARATION_JOB_ID = "preparation"  # its tasks leave the column cache as it is
# Measured at a pass's peak: 16 in the child, and as many in the parent for its reply.
_MATRIX_COUNT = 32
_BORDER_COUNT = 8  # of wide factors: about 6 in the child, and 2 for it in the parent
_ALLOWED_MATRIX_BYTES = 64 * 2**20
_MINIMUM_BUILD_BYTES, _MAXIMUM_BUILD_BYTES = 2**26, 2**30
_TASK_BYTES, _MAXIMUM_ALLOWANCE_BYTES = 128 * 2**20, 640 * 2**20
ATTEMPT_COUNT = 3  # a task that ends every process must fail in the end
IDLE_ATTEMPT_COUNT = 2  # the first end may have another cause
CHILD_FAILURE_PREFIX = "a child process ended"


@dataclass(frozen=True, slots=True)
class EngineSettings:
    worker_name: str
    data_directory: str
    state_directory: str
    cache_bytes: int
    sketch_key_file: str | None = None  # not the key, since settings are on a child's command line
    disk_cache_bytes: int | None = 0  # of all processes together; see `DerivedStore`
    process_count: int = 1
    spare_bytes: int | None = None  # of all processes together, for `estimate_matrix_bytes`
    output_directory: str | None = None

    def open_output_directory(self) -> OutputDirectory:
        return OutputDirectory(self.output_directory, self.data_directory, self.worker_name)

    def create_store(self) -> DerivedStore:
        return DerivedStore(Path(self.state_directory), self.disk_cache_bytes, self.process_count)

    @property
    def build_bytes(self) -> int:
        """The memory of one core for building a segment, beside its cache."""
        if self.spare_bytes is None:
            return _MAXIMUM_BUILD_BYTES
        return min(
            _MINIMUM_BUILD_BYTES + self.spare_bytes // (2 * self.process_count),
            _MAXIMUM_BUILD_BYTES,
        )

    @property
    def allowance_bytes(self) -> int:
        """The working memory of one core that takes no space from its cache."""
        return min(self.build_bytes + _TASK_BYTES, _MAXIMUM_ALLOWANCE_BYTES)

    @property
    def results_directory(self) -> Path:
        return Path(self.state_directory, SUMS)


class Engine(Protocol):
    async def run_task(self, task: Task) -> Contribution | TaskFailure:
        """Cancelling the call stops the computation at its next batch."""

    def retain_jobs(self, job_ids: Set[str]) -> None:
        """Free the state of every other job."""

    async def list_cached_blocks(self) -> set[str]: ...

    async def list_segments(self) -> list[SegmentRecord]:
        """Return those of the store and of each core's memory. Cores close those that are gone."""

    async def remove_segments(self, segment_ids: Sequence[str]) -> None: ...


def describe_error(error: Exception) -> str:
    """The text of `error` could quote a row, so it stays in the worker's log."""
    return f"{type(error).__name__}; the worker's log has the details"


def estimate_matrix_bytes(request: Request[Any]) -> int:
    """Return the memory beyond a core's allowance that its part of `request` needs for matrices."""
    size = len(request.design.parameter_names) if isinstance(request, DesignRequest) else 0
    entry_count = _MATRIX_COUNT * size**2
    if isinstance(request, EffectsRequest):
        entry_count += _BORDER_COUNT * request.count_matrix_entries()
    return max(8 * entry_count - _ALLOWED_MATRIX_BYTES, 0)

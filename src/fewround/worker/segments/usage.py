"""Which rows and columns of a dataset a worker's recent jobs have used. It outlives a restart."""

import time
from collections.abc import Collection, Set

from msgspec import Struct, field

from fewround.segments.format import SPARSE_ROLES, SegmentHints
from fewround.worker.segments.records import Ranges, SegmentRecord

_DAY_SECONDS = 86400
_RECENT_DAY_COUNT = 40  # so that a monthly model keeps its columns
_COSTLY_DAY_COUNT = 2
_RECENT_JOB_COUNT = 4


class ColumnUse(Struct, array_like=True):
    """The last day on which a job had the column in each role, or 0."""

    factor: int = 0
    variable: int = 0
    measure: int = 0
    response: int = 0


class DatasetUsage(Struct):
    job_ranges: list[Ranges] = field(default_factory=list)  # of the recent jobs, the latest last
    # The held blocks that any job has assigned to this worker. They are not packed as replicas,
    # since the worker cannot tell whether they have left the snapshot.
    owned_ids: set[str] = field(default_factory=set)
    committed_ids: set[str] = field(default_factory=set)  # packed by a commit since the last job
    columns: dict[str, ColumnUse] = field(default_factory=dict)
    # They prevent merging, so only the jobs that use them get segments with them, for a short time.
    costly_names: set[str] = field(default_factory=set)
    has_new_blocks: bool = False  # whether the latest job's rows were the first with some block

    @property
    def own_ranges(self) -> Ranges:
        return self.job_ranges[-1] if self.job_ranges else ()

    @property
    def is_settled(self) -> bool:
        """Whether later jobs will probably have `own_ranges`, unlike an earlier snapshot's rows."""
        return self.has_new_blocks or all(item == self.own_ranges for item in self.job_ranges)

    def list_assigned_ids(self) -> set[str]:
        return self.owned_ids | self.committed_ids

    def retain_blocks(self, block_ids: Set[str]) -> None:
        self.owned_ids &= block_ids
        self.committed_ids &= block_ids

    def record_job(self, ranges: Ranges) -> bool:
        """Return whether that changes the record."""
        is_changed = bool(self.committed_ids) or any(
            item != ranges for item in self.job_ranges or [()]
        )
        if ranges == self.own_ranges:
            ranges = self.own_ranges  # so that equal ranges share their memory
        else:
            block_ids = {rows[0] for rows in ranges}
            self.has_new_blocks = not block_ids <= self.owned_ids
            self.owned_ids |= block_ids
        self.owned_ids |= self.committed_ids
        self.committed_ids = set()
        self.job_ranges = [*self.job_ranges, ranges][-_RECENT_JOB_COUNT:]
        return is_changed

    def record_hints(self, hints: SegmentHints, sparse_names: Collection[str] = ()) -> bool:
        """Return whether that changes the record. `sparse_names` count only as responses."""
        day, is_changed = _get_day(), False
        for name in hints.list_names():
            if name in hints.response_names or name in sparse_names:
                role = "response"
            elif name in hints.key_names:
                role = "variable" if name in hints.numeric_names else "factor"
            else:
                role = "measure"
            use = self.columns.setdefault(name, ColumnUse())
            is_changed |= getattr(use, role) != day
            setattr(use, role, day)
        return is_changed

    def get_hints(self, has_costly_columns: bool = False) -> SegmentHints:
        def is_recent(name: str, day: int) -> bool:
            if name in self.costly_names:
                return has_costly_columns and _get_day() - day <= _COSTLY_DAY_COUNT
            return _get_day() - day <= _RECENT_DAY_COUNT

        def list_names(role: str) -> frozenset[str]:
            items = self.columns.items()
            return frozenset(name for name, use in items if is_recent(name, getattr(use, role)))

        factors, variables = list_names("factor"), list_names("variable")
        return SegmentHints(
            factors | variables, list_names("measure"), list_names("response"), variables - factors
        )


def serves_hints(record: SegmentRecord, hints: SegmentHints) -> bool:
    """Return False if a segment that is built with `hints` would serve more passes."""
    if not record.has_columns(hints.list_names() - record.hints.list_names()):
        return False
    dense_names = (hints.key_names | hints.measure_names) - hints.response_names
    dense_names -= record.hints.key_names | record.hints.measure_names
    return not any(record.roles.get(name) in SPARSE_ROLES for name in dense_names)


def _get_day() -> int:
    return int(time.time() // _DAY_SECONDS)

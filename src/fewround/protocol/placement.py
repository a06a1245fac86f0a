"""Responses of the HTTP API to requests for a plan of copies, and to the draining of a worker."""

from typing import Literal

from msgspec import Struct

from fewround.protocol.commit import BlockLocation

UnplannedCause = Literal[
    "no_holder",  # no worker that answered has all of the block's rows
    "no_target",  # the holders are all the workers, or all the zones, that may get copies
    "occupied_path",  # each possible target has another file at the block's path
    "other_files",  # each possible target has files that cannot be mixed with a Delta table's
    "one_replica",  # two zones need a `replica_count` of at least 2
]


class PlannedCopy(Struct, frozen=True, gc=False):
    source: str
    target: str
    path: str  # on `source`; "." is the whole directory of a Delta table
    target_path: str | None  # on `target`, if it differs from `path`
    row_count: int


class UnplannedBlock(Struct, frozen=True, gc=False):
    path: str
    id: str
    cause: UnplannedCause


class CopyPlan(Struct, frozen=True, kw_only=True):
    """Copies that are independent of each other, in the order of target, source and path."""

    dataset: str
    snapshot: str | None
    copies: list[PlannedCopy]
    unplanned: list[UnplannedBlock]
    is_truncated: bool  # another plan is needed once these copies exist
    silent_workers: list[str]  # the plan takes their copies for lost


class LastCopies(Struct, frozen=True):
    """The blocks of one dataset that may be lost with a worker."""

    block_count: int
    blocks: list[BlockLocation]  # the first of them
    unknown_paths: list[str] = []  # the first of the temporary or unreadable files
    # The first of all these that no snapshot has. A silent worker keeps those of its last drain.
    uncommitted_paths: list[str] = []

    def __bool__(self) -> bool:
        return bool(self.block_count or self.unknown_paths or self.uncommitted_paths)


class DrainStatus(Struct, frozen=True, kw_only=True):
    worker: str
    status: Literal["drained", "draining", "active"]  # "draining" while it has last copies
    last_copies: dict[str, LastCopies] = {}  # by dataset that has any
    undeclared_datasets: list[str] = []  # the keys of `last_copies` that are only directories
    outputs: list[str] = []  # the scored outputs of which it has files. They have no other copy
    restored_datasets: list[str] = []  # after an undo: those from which it was retired

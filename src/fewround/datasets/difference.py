"""The difference between a dataset's latest snapshot and the one that a commit would make."""

from collections.abc import Mapping, Set
from dataclasses import dataclass, field

from fewround.datasets.allowances import RepeatAllowances
from fewround.datasets.replicas import ReplicaIndex
from fewround.key_sets import KeyCollector
from fewround.protocol.api import CommitRequest
from fewround.protocol.block_table import PackedBlocks
from fewround.protocol.schema import ColumnDefinition
from fewround.store.records import DatasetRecord, HeldBlock


@dataclass(frozen=True, kw_only=True)
class Difference:
    """The input of the checks of a commit's content. Sets and keys are block identities."""

    dataset: DatasetRecord  # with the tables of the next snapshot
    request: CommitRequest  # with the `column_types` of its deliveries
    allowances: RepeatAllowances
    replicas: ReplicaIndex
    committed_ids: Set[str]  # the blocks of all snapshots so far
    latest: PackedBlocks[HeldBlock]
    blocks: PackedBlocks[HeldBlock]  # of the next snapshot
    added: Set[str]
    dropped: Set[str]
    renamed: Set[str]
    # Of a revert: the earlier definition of each column that it resets, or None for a new column.
    reverted_columns: Mapping[str, ColumnDefinition | None] = field(default_factory=dict)


def compute_difference(
    dataset: DatasetRecord,
    request: CommitRequest,
    replicas: ReplicaIndex,
    committed_ids: Set[str],
    latest: PackedBlocks[HeldBlock],
    blocks: PackedBlocks[HeldBlock],
) -> Difference:
    """Compare `blocks` with `latest`, in time proportional to the result."""
    added, dropped, renamed = KeyCollector(), KeyCollector(), KeyCollector()
    for key, old, new in blocks.entries.compare_entries(latest.entries) if latest else ():
        if not (old and new):
            (added if new else dropped).add_key(key)
        elif old.path != new.path:
            renamed.add_key(key)
    return Difference(
        dataset=dataset,
        request=request,
        allowances=RepeatAllowances([request.allow_repeats]),
        replicas=replicas,
        committed_ids=committed_ids,
        latest=latest,
        blocks=blocks,
        added=added.get_keys() if latest else blocks.entries.keys(),
        dropped=dropped.get_keys(),
        renamed=renamed.get_keys(),
    )

"""The difference between a dataset's latest snapshot and the one that a commit would make."""

from collections.abc import Set
from dataclasses import dataclass

from fewround.datasets.replicas import ReplicaIndex
from fewround.key_sets import KeyCollector
from fewround.protocol.api import CommitRequest
from fewround.protocol.block_table import PackedBlocks
from fewround.store.records import DatasetRecord, HeldBlock


@dataclass(frozen=True, kw_only=True)
class Difference:
    """The input of the checks of a commit's content. Sets and keys are block identities."""

    dataset: DatasetRecord  # with the tables of the next snapshot
    request: CommitRequest  # with the `allow_repeats` and `column_types` of its deliveries
    replicas: ReplicaIndex
    committed_ids: Set[str]  # the blocks of all snapshots so far
    latest: PackedBlocks[HeldBlock]
    blocks: PackedBlocks[HeldBlock]  # of the next snapshot
    added: Set[str]
    dropped: Set[str]
    renamed: Set[str]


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
        replicas=replicas,
        committed_ids=committed_ids,
        latest=latest,
        blocks=blocks,
        added=added.get_keys() if latest else blocks.entries.keys(),
        dropped=dropped.get_keys(),
        renamed=renamed.get_keys(),
    )
